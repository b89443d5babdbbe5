# On a shared core, should a waiting process yield or sleep?

## The problem

A sleeper costs its waker a system call. One that yields costs everybody a switch. Relay yielded for 1 ms at the end of an epoch, with a whole cold turn after
each yield, and otherwise slept at once. And since the doorbell is armed a turn before the nap, a ring in that turn made a system call for a process that was awake.

- An empty epoch at 32 x 16 takes longer than 1 ms, so each process both yielded and slept: 2.9 switches and 1.0 sleep an epoch, on four cores.
- With 30% of the traffic for one process, one node of Zen 3 reaches about 800 million updates a second, which is all that the hot process can pull. 16 x 16 reached 530.

## The options

Medians and ranges of six runs in turn on 32 threads of Zen 3, with emulated nodes, all verified. The host disturbed the first. Each row is a switch of 2017e60e.

| At 32 x 16, us an epoch | Empty | Four items a process |
|---|---|---|
| bba8e21 | 2,995 (2,774 to 6,485) | 5,214 (4,342 to 5,882) |
| Sleep at once | 2,107 (2,031 to 2,179) | |
| Yield for 1 ms, with a turn after each, as before | 1,949 (1,889 to 2,479) | 5,266 (4,490 to 5,844) |
| Yield for 1 ms, looking only at the doorbell and the poller | 1,726 (1,570 to 3,028) | 4,730 (4,300 to 5,205) |
| ... as `SCHED_BATCH` | 1,717 (1,573 to 1,966) | |
| **... for 10 ms** | **1,208** (975 to 1,475) | **4,009** (3,868 to 4,511) |

| A hot target, millions a second | 16 x 16 | 64 x 16 |
|---|---|---|
| bba8e21 | 528 (382 to 563) | 383 (256 to 413) |
| A process that is held up sleeps at once | 563 (405 to 606) | 385 (295 to 401) |
| ... yields for 300 us first | 573 (410 to 618) | |
| **... yields for 1 ms, if most of its naps were shorter than that** | **608** (479 to 628) | **416** (295 to 431) |
| `SCHED_BATCH`, under which the woken don't displace their waker | 601 (443 to 638) | |
| The reader wakes three writers, not one | 485 (371 to 534) | |
| ... one for each eighth of its pool, not quarter | 505 (389 to 555) | |
| The reader is woken at half full, not seven eighths | 542 (394 to 560) | |

**Our wrong guess** was that the hot process ran dry while its writers woke, so that more and earlier wake-ups would help. Each made it worse: the ringing is what it can't afford.

## The choice

The doorbell has three states, and only a ring in the last makes a system call. A nap begins with yields in two cases.

- At the end of an epoch, for 0.5 ms for each process of the core, up to 16 ms. With more than 64 on a core, not at all.
- While held up, for 1 ms, if most recent naps were that short. In even traffic naps are far longer, so nobody yields.

`SCHED_BATCH` was left, since a library should not change how its program is scheduled.

## Checks on other shapes

These are from four cores of a busy Intel machine, in turn. The limit of 64 comes from them, and from [150](150-an-empty-epoch-takes-one-wave.md), where sleeping at once won at 256 x 16.

| ms an epoch | Yield for 16 ms | Sleep at once |
|---|---|---|
| 64 a core, empty | 1.93, 1.91, 1.92 | 1.93, 2.00, 2.12 |
| ... four items | 9.3, 7.1, 7.7 | 10.8, 8.0, 9.1 |
| 128 a core, empty | 3.98, 3.70, 5.27 | 3.24, 3.14, 3.92 |
| ... four items | 19.4, 22.4, 22.8 | 26.9, 18.8, 24.2 |

Over 98c243c5, this and [170](170-what-a-turn-costs.md) gave these gains at 16 x 16, by medians of five: replies 1.14, epochs of 2,000 items 1.15, a lone item 1.05, zipf 1.05, and items of 8 and 128 bytes
0.97 and 1.04. Four items at 4 x 16 gave 0.95. All the ranges overlap.

In even traffic at 32 x 16, a process wakes about 100 times for a million items. About 55 of those forward to the last hop, 15 pull, and 15 move no item.
Waking the writers only once the pool is empty, or the reader at another fill, did not change the job's count of sleeps (83,000 to 88,000).

## Why an empty epoch still crosses the network six times

Neither way to four was built.

- **The witnesses tell each other.** Each then handles as many packets in a row as the root does now, by our count 94 on the critical path at 256 nodes. That saves one round trip, for 120 more connections a conveyor.
- **A witness votes once the root and its own branch have closed.** That needs no new link. But a root whose node is paused at any time in its wait could then hide a loss, which 150 refused.

## What is left, in order

1. Time the empty epoch at 256 x 16, and on real machines, where yielding shares the core with the network.
2. Time the other ways to spare a hot reader: it wakes only writers that are yielding, or all only at the end of its turn. They are the switches `FREE` and `LATE` of 117c1f0d.
3. That commit also prefetches the edges and pages of a staged block. A profile on the Intel machine showed no gain.
