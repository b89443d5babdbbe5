# Sorting four records at a time saves a fifth of the sort, and the stage stays as it is

## The problem

The far gateway's sort and the stages cost 8 ns an item at 16 x 16. [172](172-the-inner-loops-are-not-the-limit.md) found a faster loop, and dropped it because no job's rate moved.
But one binary's rate varies by 4%, which hides a nanosecond. A profile of the timed phase does not, so here each change is judged by its own symbols.

All figures are from Zen 3 with emulated nodes. 3491475a has the switches, the loops (`bench/trial/sort.cc`) and the profiler (`bench/trial/t.py`).

## The sort

| ns a record, in the cache, onto 16 windows | One thread | 32 threads |
|---|---|---|
| One record at a time | 3.49 | 4.19 |
| **Turns for four, then their places, then their copies** | **2.31** | **3.19** |
| ... for eight | 2.57 | 3.61 |
| ... for four, with room tested once in 128 records | 2.19 | 3.03 |
| A vector comparison for each window, then a loop over its bits | 4.92 | 5.61 |
| Lists of indices, then one run for each window | 2.44 | 3.58 |
| No sort, only the copy | 0.81 | 1.29 |

We take it that these virtual machines make each load wait for the addresses of all earlier stores. That is a guess: the guest does not say so.

In jobs, in two runs each, the sort went from 4.4 and 4.4 ns to 3.5 and 3.7 at 16 x 16, and from 4.9 and 5.3 to 4.9 and 4.8 at 8 x 4. With rings of 512 KiB it went from 3.7 and 3.8 to 3.2 there.
Looking two records ahead instead gave 3.6. Those are the trial's loop. The one that was kept has the same steps, and also serves narrow blocks, 8-byte items and tags of two bytes. It was not timed again.

## The stage

At 64 x 16 in 3 MiB, lanes have the blocks of 4 KiB that 256 x 16 has. These are single runs.

| Change | M/s | Push; pull; stage, in ns |
|---|---|---|
| None | 349 | 6.0; 14.6; 9.3 |
| Prefetch every link's state early in a turn | 339 | 6.3; 15.5; 9.2 |
| A last, tiny window, so that the fence comes long after the streaming stores | 338 | 6.2; 15.7; 9.3 |
| No stage for lanes | 335 | 7.3; 16.8; 7.3 |
| No stage at all | 346 | 7.3; 17.5; 3.9 |

**Our wrong guess** was that a stage which is cold in every turn only costs. On a busy Intel machine, going without seemed to save 4 ns of 55. On Zen 3 the push and the pull pay it back,
and 16 x 16 falls from 824 and 818 M/s to 720 and 743. Stores of 32 bytes took 0.1 to 0.2 ns off the stage. With them 1 x 32 gave 2,862 and 2,840 for 2,446 and 2,689, but mostly by waiting less,
and six runs in 172 had shown nothing. None of these was kept.

## What is left, in order

1. Time the kept loop, and the stores of 32 bytes, on Zen 5.
2. A stage of 512 bytes for lanes, at 256 x 16.
3. Turns on a shared core are no fewer than in [171](171-yielding-or-sleeping.md).
