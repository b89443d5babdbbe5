# What grows needlessly in a regroup? The handshakes

## The problem

On real machines of one core and 16 processes, the regroup after a kill took [2.2 s among 272 and 7.0 s among 500](320-a-thousand-real-machines.md).
That is from being told until the next generation's first epoch is done. We guessed at planning and at the roster, and both guesses were wrong.

`bench/trial/rg.sh` of 15ba01ae starts a real launcher for each node over loopback, kills a process, and counts processor time and TCP calls until that epoch.
These are single runs on a quiet Zen 3 of 32 cores, with the first change below.

| Processor time, ms | 272 x 16 | 500 x 16 |
|---|---|---|
| A process frees its conveyor | 1.8 | 2.7 |
| ... waits in `regroup()`, and turns callers away | 0.7 | 3.9 |
| ... makes the new conveyor, of which the plan is about 1 | 12.4 | 15.5 |
| An agent, on average | 17 | 29 |
| The leader | 210 | 454 |
| TCP calls in all, and the fewest that would do | 37,290 of 37,127 | 220,625 of 125,249 |

A node must shake hands once with every other. Two things added more handshakes just when those were slow:

1. **A caller asked the callee's agent about any handshake that took half a second.** In a sparse mesh those two agents must first connect.
   Among more than 100 nodes the first question now waits 2 s, and at most a sixteenth of the timeout. So a path that passes no challenge
   is found up to 1.4 s later at the default timeout. Smaller jobs are promised their news sooner, and do not change.
2. **A process that had no new roster yet told callers to try later,** after a whole handshake. They did, from 2 ms on, and so kept its agent from the core.
   While it waits in `regroup()` it now keeps such a caller, for up to an eighth of the timeout. To leave them in the queue, as at the start, would also have silenced `relay status`.

## What each gains

| 500 x 16, the quiet machine | Calls | An agent, ms | From the kill to the epoch, s |
|---|---|---|---|
| Before | 265,948 | 72 | 7.2 |
| Later questions | 220,625 | 29 | 6.8 |

| 256 x 8, three cores of a shared machine | Calls, of which 32,895 would do | An agent, ms | From the kill to the epoch, s |
|---|---|---|---|
| Before | 57,548 | 24 | 11.2 |
| Later questions | 48,477 | 23 | 9.9 |
| Callers are kept too | 33,157 | 14 | 9.0 |

All are single runs, and the counts say more than the seconds. Neither change has run on real machines.

## What is left

1. **The 7.0 s are not explained.** In the records of that step, the median machine's job used only 0.6 s more processor time than among 272, and the machine was idle for about 4 s more.
   So all waited for a few. One machine had three TCP timeouts. Record when each process has its roster and its conveyor.
2. Agents that get almost no processor make things worse. With 500 x 16 on three cores, a regroup without any conveyor made 375,000 calls and took 225 s, though it ended rightly.
   By reading, authors that get no receipt turn to ever more deputies, and each of those calls everyone. With one process a node, and the hubs sharing a core with four busy loops, it took 1.6 s and no call.
3. Every conveyor of every generation makes its connections afresh. Keeping those of survivors would end most of what remains.
