# A host with notice leaves at a commit

This changes [190](190-notice.md) and the notice of [1870](1870-a-long-phase-commits-its-slices.md). The rules of [830](830-a-leaver-stays-until-it-has-handed-over.md) on heirs and tries stay.

## The problem

A notice failed the generation. The next began with a hand-over, in which the leaver's link carried all that it held while the job stood still: 6.7 s of a phase of 16.5 s, among 32 hosts.
A second regroup followed. A phase that was not resumable was redone as well.

## The design

In every commit, each process already sends each of its shards once, toward its parity. If the receiver keeps a leaver's shard, the hand-over has happened at no cost.

- **The agent waits** while a commit is in sight, for 15 s at most. A plain phase is taken to be as long as the last. A resumable one runs to its end if that fits, and otherwise stops.
- **That commit places everything on those that stay** (`commit_places.hpp`). The leaver sends each shard to one of them, which has it copied like one of its own.
  Whether anybody is leaving is one more word in a sum that the commit makes anyway, so a calm commit has no further epoch.
- **The hand-over follows in the same generation,** and usually finds nothing to move. The leaver goes, the list names it as before, and the rest regroup once.
- **Whatever is left goes by the repair of a restore:** older pieces of a chain, other `Checkpoints`, and everything if no commit comes. A slow leaver is a source only for what no parity gives.

So there is one hand-over, with one judge of whether a leaver may go, and two moments for it. A leaver that can't wait for a commit makes the moment by regrouping, and pays for two regroups as before.
That is `leave()`, a slow host, a phase that is too long, and a program that regroups by itself, whose objection is not known at a commit.

| Option | Why not |
|---|---|
| Copy the last commit in the background | The leaver's link is as busy as any. In the main job the next commit replaces every piece, so the copies would be thrown away. It would pay for a large table that changes little. Not built |
| Wait for the commit, and then rebuild most of the share from parity | A rebuild moves 13 times the bytes. For a fifth of the hosts, many stripes have too few blocks left. Not built |
| The leaver sends all three copies itself | Its link would take three commits' time |
| Give an adopted shard a seat in a stripe | It needs a host outside the stripe and a global view. Copies need neither, so they are used up to a quarter of the job, where they add one part to each process |
| Leave in place of regrouping, after the list | Built first. The leaver was then in no list, and a program that shares out the work of `failure.lost` would miss it |
| Return `failed` from that commit | It is allowed, but a commit that is known to be done should say so. `State::run` returns `failed` after it |

A process that is refused memory in such a commit declines, as in a hand-over, and is not lost.

## Measurements

Hosts are network namespaces with capped links, on four cores of a busy machine. A resumable phase sums 13 million random updates into an array twice as large, and commits.
The time runs until the rest have restored and checked the result, so it includes the regroup. Each cell has three runs, and "before" is 494bcb61.

| Seconds | Before | Now | Over a calm phase | Floor |
|---|---|---|---|---|
| 32 hosts of one process at 8 Mbit/s, calm | 15.9 to 16.6 | 15.6 to 16.1 | | |
| SIGTERM to one, at 4 s | 25.2 to 25.5 | 18.1 to 18.4 | 1.56, and now 1.16 | 1.25 |
| SIGKILL to one, at 4 s | 29.1 to 30.5 | 25.7 to 27.1 | 1.8, and now 1.6 | |
| SIGTERM to six, which get 30 s | 25.7 to 27.3 | 21.4 to 22.2 | 1.65, and now 1.39 | 1.6 |
| 8 hosts of two at 25 Mbit/s, calm | | 16.4, 16.7 | | |
| One link at a tenth, with `--drain-slow` | 124 to 128 | 41.2 to 43.1 | 7.7, and now **2.6** | 2.5 |
| The same with half the updates, where calm is 8.2; one or two runs | 73.1 | 30.0, 30.6 | 8.9, and now **3.7** | 2.5 |

With eight jobs on those cores and the machine overloaded, the drain took 19.1 to 25.6 s, beside calm phases of 16.2 to 18.3 s. The kill was timed then, and its gain is that of the wider repair.
That was also before a process near the end of its share made no stop for a notice.

**The slow link misses its floor.** Of its 42 s, 10 pass until it is named, 5 until the failure is settled through its queues, 6 in the rebuild, 1.5 in the regroup and restore, and 19 in the phase on seven hosts.
With the host's own alarm it took 42.9 s when it was named after 8.9 s. With [the lowest agent's](2041-a-link-is-judged-by-what-it-carries.md) the best run took 38.9 s.
The host's reports wait in its queue too. To judge it by the bytes that the others count on their paths to it should save about 3 s, and was not built.
The shorter phase can't meet the floor by any rule that first watches for 6 s: to kill that host at 10 s took 25.0 s.

**On 256 real machines** of 16 processes, a calm phase took 38.1 s, a drain at 9 s took 52.4 s, and a kill 60.0 s, in single runs. That is 1.38, since the phase's end was more than 15 s away.
The job stopped for a snapshot, handed over in 1.0 s, connected and restored in 2.2 s, and replayed for 4.3 s. A longer `RELAY_NOTICE_WAIT_S` should spare it the stop and the replay, which was not timed.
`relay drain` has no deadline, and could wait longer by default.

## What it costs, and what is left

- **A host stays longer:** up to 15 s and a commit, where a plain phase let it go after 2 s. Hosts that get under 30 s need a lower `RELAY_NOTICE_WAIT_S`.
- A SIGTERM during the job's last commit finds no later one, so that host finishes with the rest. The signal was at first passed on as the program ended, which gave 143 in 56 runs of 56. It is now held for `--exit-timeout`.
- Among 8 hosts a drain still costs 1.4, since the stripes of 7 hosts are narrower, and each adopts more.
- The trial of a commit's cost is too low where a link allows bursts, 0.4 s for 9 s. A leaver then stayed for 25 s.
- Old pieces move while the job stands still, and a leaver's snapshot is made again by a replay.
- Joining is as it was: a newcomer is admitted after a commit, catches up by the same exchange, and gets its keys in the restore. That is one regroup.

## What the simulator found

[A leaver that bridged another's dead path](bugs/2043-a-leaver-bridges-for-a-leaver.md) could cost the heir its quorum.
