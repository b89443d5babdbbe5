# A second crossing, or more neighbours?

## The problem

The planner had a hard limit on neighbours that looked only at the number of processes. So 713 x 8, with 97 neighbours for a limit of 96, crossed
the network three times, and so did 1,521 x 16. 256 x 1 crossed twice however much memory it had, and reached 0.21 of raw TCP on real machines.
At 1,000 x 192 route tables took 3.6 of the 8 MiB, and bursts were 20 KiB.

## The rule

A grid that crosses once within the limit is still chosen, so those plans are unchanged. Any other is weighed against the grids that cross less often,
with as many neighbours as memory allows. A grid costs `mean crossings x (1 + 12 KiB / burst)`, where the burst is what gathers for a link at the
poorest gateway. So one narrow node among many wide ones still joins another's group. Forced hops keep the old choice.
So do jobs of up to 4,096 processes, which are promised at most 64 neighbours. Those with one process a node were exempt, until [bug 1424](bugs/1424-lone-processes-have-many-neighbours.md). That leaves one cliff: 512 x 8 would need 71 to cross once.

Beyond 16,384 processes the default bound grows with the cube root of the job, as the neighbours do. These are from `relay plan`.

| Shape | Crossings before | Now | Neighbours | Bound, MiB | Longest burst, KiB |
|---|---|---|---|---|---|
| 256 x 1, while it was exempt | 2 | 1 | 255 | 8 | |
| 300 x 1 | 2 | 2 | 33 | 8 | |
| 713 x 8 | 3 | 1 | 97 | 8 | |
| 973 x 16; 1,000 x 16 | 1 | 1 | 76; 78 | 8 | 304; 300 |
| 1,521 x 16 | 3 | 1 | 111 | 10 | |
| 1,000 x 128; 970 x 128 | 1 | 1 | 95; 94 | 16 | 344, for 100 before |
| 1,000 x 192 | 1 | 1 | 116 | 19 | 208, for 20 before |

## What it costs

One crossing halves the bytes, but short bursts take more processor. These are single runs of 256 x 1 on loopback, on six busy Intel cores.

| Plan | M/s | Bytes an item on the wire |
|---|---|---|
| Two crossings in 8 MiB | 95 | 31.9 |
| One crossing in 8 MiB | 42, 65 | 16.1 |
| One crossing in 64 MiB | 137 | 16.0 |

**So in 8 MiB one crossing loses where the processor is the limit**, and two hops or more memory are then better. The 12 KiB is a judgement, not a
measurement: a burst's overhead is worth well under 1 KiB to a link, and some tens of KiB to a shared core. None of this has run on real machines.
