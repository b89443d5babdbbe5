# Snapshots between commits

## The problem

[Commits of slices](1870-a-long-phase-commits-its-slices.md) come after 16 times their cost. A count whose commit costs a tenth of its phase or more makes none, so a loss costs all the work before it.
On eight capped hosts a kill at 90% made such a phase 1.83 times as long, and 1.37 times with the old tallies. The floor is 1.35.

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

