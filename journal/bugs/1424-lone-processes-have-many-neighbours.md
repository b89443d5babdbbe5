# Bug 1424: a process that was alone on its node could have hundreds of neighbours

**Found by** an independent review of `test_many_processes`, whose limit for 101 lone processes had been raised from 64 to 100.

**How it showed.** `relay plan` gave 255 neighbours at 256 x 1, and 126 at 4,096 x 1. With 64 MiB, 1,000 x 1 had 999. The memory bound held.

**Cause.** `may_have_more_neighbours` in src/plan/choice.cpp lifted the limit for such jobs, [to save a crossing](../240-crossings-or-neighbours.md).

**Fix.** That exception is gone. Relay promises a few dozen neighbours, and one crossing only for 256 x 16. So no job of up to 4,096 processes has more than 64, unless its hops are forced.

**Cost.** From 66 lone processes on, an item crosses the network twice, and at 4,096 three times. `RELAY_HOPS=1` gives the old plan where that crossed once.
At 101 x 1 on loopback and three cores, the bytes on the wire rose from 1.61 to 3.09 GB, and the rate from 23 to 26 million updates a second to 29 to 33 (three runs each).
On [256 real machines](../380-the-whole-phase.md), two crossings in 8 MiB were 8% slower than one. Two crossings with more memory have not been timed there.

**Left as it is.** A job of over 4,096 processes still takes more neighbours to cross once: 78 at 1,000 x 16, 132 at 1,000 x 8 and 204 at 1,000 x 5. Within the limit of 96, the last two would cross three times.

**Tests.** `Plan.LoneProcessesKeepTheNeighbourLimitHoweverMuchMemoryTheyHave` and `cluster.bench.Shapes.test_many_processes`, which has its limit of 64 again. Both fail without the fix.

**Since [turns and shares](../1800-turns-and-shares.md), lone processes are exempt again, on purpose,** and the manual says so. Two crossings can't fill more than half of a link with payload,
and one now fills 83% at 128 x 1. The limit holds for every other job of up to 4,096 processes.
