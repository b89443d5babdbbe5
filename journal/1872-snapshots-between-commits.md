# Snapshots between commits

## The problem

[Commits of slices](1870-a-long-phase-commits-its-slices.md) come after 16 times their cost. A count whose commit costs a tenth of its phase or more makes none, so a loss costs all the work before it.
On eight capped hosts a late kill made such a phase 1.83 times as long, and 1.37 times with the old tallies. The floor is 1.35.

## The design

A stop is a consistent cut, and packing a part costs far less than sending it. So at a stop each process may keep a packed copy of its part of the named container.
After a loss the restore is as ever. Then `run_resumable` loads the survivors' snapshots, and makes their slices again. It sends only the updates whose owner at that stop has no snapshot any more.
That filter is at the sender, so every route stays open. Other containers went back to the commit, and get all their updates again.

A snapshot belongs to the commit that it follows, and is freed with it. A commit needs its memory, so it is dropped before one, and taken again if that fails. A loss in the phase's own commit then costs only a replay.

**Why bug 1702 does not return.** A replay is wrong if slices differ from time to time, if the operation depends on order or has side effects, or if a slice writes through a reference. None of that can be seen beforehand.
But the stop has a digest of all kept containers, summed over the job, and the replay must arrive at the same. Otherwise the process restores again, without a regroup, and the `Checkpoints` takes no more snapshots.
So a program that breaks a rule loses time and nothing else.

**When.** A snapshot is planned after 20 times the cost of it and its stop, if that is under half the time between commits. Commits then come after 48 times theirs, so both add 7%.
A stop for any other reason takes one too, if eight times its cost has passed. A snapshot is replayed twice at most without success, or costly input might never get to a commit.

| Option | Why not |
|---|---|
| Keep the tallies beside commits of slices | They switch off the fast routes, and need an epoch for each round |
| A checksum of each update, in place of the digest | It holds only for sums, and costs time for each update |
| Commit more often | A commit in the middle of the phase already adds more than 8% |

## Measurements

`relay-phase --keep resume` counts k-mers on eight network namespaces with capped links. The machine was overloaded, and each figure is one run, so differences of a twentieth mean nothing.
The faults strike one host. Since the rest then has seven eighths of the links, a fault at half time costs at least 1.07.

| Seconds, with the commit | Plain | Resumable | A kill at half time | A late kill | A drain at half time |
|---|---|---|---|---|---|
| *Two processes a host, 25 Mbit/s, 3 million updates each* | | | at 9 s | at 16 s | at 9 s |
| Tallies | | 22.0 | 28.5 | 30.1 | 27.6 |
| Commits of slices alone, before runs and chains | | 22.1 | 33.1 | 40.3 | 30.2 |
| *One process a host, 6 Mbit/s, 2 million updates* | | | | | |
| Tallies; faults at 15 and 26 s | 30.1 | 32.8 | 42.3 | 44.3 | 39.2 |
| With snapshots, runs and chains; faults at 13 s | 19.1 | 20.8, 21.9 | 26.9 | not measured | 24.5 |

So a kill costs 1.29 times a calm resumable phase with either design, and a drain 1.18. The new one is 1.6 times as fast throughout, since its counts may travel in runs.

A calm phase misses the aim of 1.08 times a plain one here: 1.09 and 1.14, and 1.09 with tallies. It made two stops, and each cost 0.8 s or more where Relay reckoned 0.4 s.
The first stop, after a second, is a fixed cost, so longer phases should do better. Before snapshots, it was 1.02 to 1.04 with one stop.

**A wrong guess.** The first version took no snapshot at a stop unless one was planned, and then lost all to a kill that followed. The wait is most of a stop's cost, and has been paid by then.

## What is left

- Snapshots have not run on 32 hosts or on real machines. Do that first, with `RELAY_LOG=info`, which shows each stop and what Relay reckons.
- A stop's cost is taken from the wait in `finish()`, at most one slice's time. It leaves out that the links fill slowly afterwards. Comparing the rates of two stretches would measure it.
- A leaver's snapshot is not handed over, so a drain replays as a loss does.
- Lists get no snapshots, since their order differs from one attempt to the next. A digest that ignores the order of slices would allow them.
