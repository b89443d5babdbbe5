# What does an item cost before any table, and what can be taken off?

## The problem

An update that goes to a mailbox and no table cost 21 ns at 16 x 1, with a core each. The floor was 16 and the goal 10.
The check for two threads had also cost 10 to 20% on one node.

## Where the time went, and the limit

These are ns an item from profiles of `relay-phase --work none` at 4 x 1, on four threads of a busy Intel machine (model 207, 2.5 GHz).
Items are {key, 1}, so they travel narrow. The last column counts instructions at 2.5 a cycle, or a copy at its measured speed.

| | Before | Now | The least for this design |
|---|---|---|---|
| Making the key, which is the benchmark's own | 2.8 | 2.8 | 2.8 |
| Choosing the target, and `send` | 5.9 | 4.1 | 3.8, for 24 instructions |
| Widening | 1.8 | 0.8 | 0.5, to read 8 bytes that have left the cache |
| Delivering to the handler | 3.1 | 1.1 | 0.6 |
| The kernel's TCP | 3.2 | 2.9 | 2, for its copies |
| Checksums, and moving blocks out of the cache | 1.2 | 1.1 | 0.6 |
| Turns, polling and waiting | 1.1 | 1.1 | 0 |
| **In all** | **19.1** | **13.9** | **10.3** |

**So the goal of 10 is this design's limit on that machine, and almost half of it is not Relay's code.**

## What each change gains

| Change | Gain by itself |
|---|---|
| Narrow records are widened eight at a time, with one test for an escape | 1.8 to 0.8 ns; on Zen 3, 1.3 to 0.5 |
| On one hop, `push` needs no table and writes no tag. An item with a constant second word tries the narrow form first | 5.9 to 4.1; on Zen 3, 4.4 to 3.4. The two were not timed apart |
| A mailbox reads its arrivals through a `__restrict` pointer, so a handler's sums stay in registers | 3.1 to 1.1; on Zen 3, 1.3 to 0.6. A handler that makes calls gains nothing |
| Calls of many items keep a copy of the windows' state in registers | `relay-bench --spans` at 1 x 32: 2,140 to 2,620 million a second |
| One node narrows too, now that widening is cheap. [Entry 72](72-where-to-narrow.md) had found a loss there | `--values one` at 1 x 32: 2,480 to 2,630 |
| A series for one target is written in one loop, and a hop copies stretches of one tag without sorting them | Series of 93 items at 16 x 16, in ns an item: pushing 4.2 to 2.4, and sorting 9.6 to 7.1, most of which is waiting for memory |

## Whole jobs

08f545a7 and this, in turn, on 32 quiet threads of Zen 3. Medians and ranges of six runs, with emulated nodes.
The first two rows are the prototype of `relay-phase`, whose keys take 5.1 ns to make there, since Zen 3 has no AVX-512.

| | 08f545a7 | Now |
|---|---|---|
| No table, 16 x 1, ns an item | 27.4 (25.9 to 28.5) | 24.1 (22.7 to 25.2) |
| ... 4 x 4, three runs | 19.9 (19.8 to 22.1) | 16.9 (16.5 to 17.4) |
| `relay-bench` at 1 x 32, millions a second | 2,380 (2,210 to 2,480) | 2,590 (2,280 to 2,700) |
| ... with the check for two threads taken out | 2,820 (2,670 to 2,870) | 2,830 (2,720 to 3,000) |
| 8 x 4 | 870 (820 to 890) | 860 (820 to 890) |
| ... hot | 387 (360 to 417) | 351 (318 to 383) |
| 16 x 16 | 752 (742 to 774) | 734 (704 to 749) |
| ... Zipf | 530 (517 to 568) | 520 (492 to 540) |

The second column also has the links that heal, which 08f545a7 lacks, but not yet [turns and shares](1800-turns-and-shares.md). Its hot case is 9% slower, with ranges that overlap. Against the commit just before these changes, five runs in turn on the Intel machine gave medians of 110 and 114 for a hot target at 4 x 4, and 87 and 100 at 16 x 16, with ranges that overlap.

**The floor is met on the Intel machine at 4 x 1, and missed on Zen 3 at 16 x 1,** where the job gains only 12%. By our estimate from the profile, about 7 of its 24 ns are spent waiting: in `sched_yield`, and in
turns that find nothing. The same processes as 4 x 4 take 17. What they wait for was not traced. It may be credit, or the processes that share a core's two threads.

## The check for two threads

It is a load, a comparison and two stores, in each `push` and each `pull`. At 1 x 32 it cost 15%, and now costs 9%. It is unchanged, and so as sound as it was: the gain comes from the instructions around it.
Calls of many items pay it once, and reach 0.93 of the rate of single items without it. Two cheaper checks look sound, and neither was built.

- **One store.** The mark could be the address of the record, so that moving the cursor ends the call. A second thread would then have to search every window.
- **No store, for `pull`.** A thread reads the item and moves a cursor of its own, and only then tests that it is still favoured. That does not work for `push`, whose late store could land in a block of the next epoch.

## Wrong guesses

- We took the 3.1 ns of delivery for the loop's instructions. They were the handler's one addition to memory, since this processor took 8 cycles to forward each store to the next load.
- `__restrict` alone changed nothing. GCC 12 drops it once the pointer is stored anywhere, and moves nothing into a register that comes after a prefetch in the loop.
- [Entry 250](250-sorting-in-batches.md) guessed that loads wait for the addresses of all earlier stores. On the Intel machine a loop with late addresses took 3.6 ns and one with early addresses 3.5, so not there.

## What stands in the way

1. The waiting at 16 x 1. Pin the processes to whole cores first, to see whether it is Relay's at all.
2. A sort of random records takes 19 instructions and 3.7 ns. The windows' constants could be tested once a call, which would leave about 15.
3. [On real machines](1940-why-real-machines-are-half-idle.md) all of this is under a tenth of the core. Packets cost far more there.
