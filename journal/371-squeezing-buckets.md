# Buckets are squeezed before more are given up

## The problem

2 Gbases at k = 21 in 1 GiB should be faster than KMC in its smallest memory. That [held on 4 cores](210-more-passes.md), but not on 32 threads of Zen 3: 10.4 s for KMC's 6.4, in the quietest of three pairs.
A GiB has room for only ten processes, KMC uses all threads, and each of our nine passes reads everything.

## The options

| Option | |
|---|---|
| A smaller reserve for the tables | Only 711 MiB were used. But that would save one or two passes, and large buckets need the reserve. Not built. |
| Spill to a disk | Needs one on every node. Not built. |
| **Count equal super-k-mers when the memory is full** | Deep reads are mostly copies. The table for it and the items' weights were both there. |

The buckets take turns, and one is squeezed again only when it has grown by half. If a turn frees nothing, the highest bucket goes, as before.
So reads that never repeat cost one squeeze for each bucket that is given up, and no process stays away from its conveyor for longer than one bucket takes.

Squeezing begins only after the first bucket has gone. Until then a loss may take the buckets back to the last round, which needs the items as they came.

## What each change gave

1 Gbase, with five processes of 102 MiB on 4 cores of a shared and loaded machine, one run each:

| | Passes | Seconds |
|---|---|---|
| Before | 9 | 29.0 |
| Squeezing | 3 | 15.1 |
| And a pass chooses its runs without a branch | 3 | 13.0 |

In two more pairs the last change saved 8% and 4% of the processor time.

## What is left, in order

1. **The 2 Gbases were not run again on 32 threads.** Use `-n 10 --max-memory 102M` against `kmc -m2 -w`.
2. Input that would just fit when squeezed still takes two passes. One would do, if a loss then started afresh.
3. Weights are powers of 4, so two or three copies save nothing.

A trap: squeezing runs within an epoch, so it must not call `Team::tick()`.
