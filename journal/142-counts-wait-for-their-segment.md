# Counts wait for their segment

## The problem, and the roofline

`relay-bench --kmers 10000000` ([140](140-a-count-to-measure.md)) took 4.9 s on 32 threads of a Zen 3 machine, which is 61 ns an update in each thread. The table is 256 MiB a process, already on huge pages, and already prefetched ([64](64-prefetching.md)).

These figures are derived; the machine has no performance counters.

- **The TLB is not the limit.** The table is 128 huge pages.
- **Memory is.** Nearly every update reads a line and writes it back: 128 bytes, so 520 million a second are up to 67 GB/s. More prefetches can't help with that. Only fewer lines can.
- **With a log** of half the table, a segment gets 8 updates a line in a turn. An update then costs 16 bytes of table, and 24 of log: read for ownership, written, read again. That is 40 for 128.
- **The next limit is instructions**: about 55 to make and push an update, 20 to log it and 50 to apply it, on half a core.

## The design

- **Segments are 256 KiB**, not 2 MiB, so one fits a core's cache. Sorting by eighths of a large segment was rejected on paper: one eighth could then get more new keys than it has slots while the segment is still below its limit.
- **A key that gets 1 goes to one of 1,024 lanes**, by the bits that choose its segment. Lanes are chains of 4 KiB blocks from one pool. When that is used up, the next lane in a fixed order is applied. Lanes are half full on average, so each has twice its share at its turn,
  and no step is longer than one lane.
- **Nobody can tell.** It is done only for `Add` itself on integers. Every read applies the log first, under a lock, since threads may read together. A chute does not close while it has a log, so `done` still means applied, and a table that gets no memory still fails the phase everywhere.
- **It must earn its start**: a table of 8 MiB, and one arrival for every other line since the phase began or the table was read. Resumable phases don't use it.

## What each part gained

Seconds at 1 x 32 on Zen 3, three runs in turn with the baseline 266894c7, all verified. Each series had a machine of its own. In the two commits, the names in capitals are environment variables.

| Series 1, ca8d52bb | Runs | |
|---|---|---|
| Baseline | 5.44, 4.70, 5.08 | |
| Small segments alone (`LEAST=9999 SPLIT=0`) | 5.20, 5.12, 5.00 | Nothing |
| ... with splits without branches (`LEAST=9999`) | 7.30, 6.11, 4.95 | Nothing, and the machine was disturbed |
| **With the log** | **3.08, 3.10, 3.13** | 1.64 |
| ... of a quarter of the table (`SHARE=4`); of all of it | 3.25, 3.38, 3.19; 3.71, 3.30, 3.07 | Half is the default |
| ... comparing a bucket without SSE2 | 3.27, 3.39, 3.22 | SSE2 gains 5% |
| ... not fetching the next segment in order (`SWEEP=0`) | 3.10, 4.21, 3.06 | Dropped |
| ... not applying lanes while idle (`IDLE=0`) | 3.19, 3.16, 3.02 | Dropped |
| ... with 256 lanes | 3.02, 3.15, 3.01 | Kept at 1,024, for larger tables |

| Series 2, afc8b609 | Runs | |
|---|---|---|
| Baseline | 5.02, 4.81, 4.91 | |
| Logging in two passes, applying in three | 3.23, 3.16, 3.10 | 1.55 |
| ... applying in two (`FUSED=1`) | 3.29, 3.23, 3.16 | |
| ... logging in one (`TWO=0`) | 3.21, 3.23, 3.16 | |
| ... with the old split (`SPLIT=0`) | 3.20, 3.28, 3.10 | |

**A wrong guess.** The loops' times matched their chains of dependent addresses so well that we took loads to be waiting for earlier stores, and split each loop so that none would. It gained 2% at most, and was undone.
That commit also stopped logging as soon as a process reached `finish()`. Its hot run took 4.19 s for the baseline's 4.83, where series 1 had 3.93 for 5.37, and at 8 x 4 4% of the samples were in the direct path. So logging goes on while others send.

## Where it stands

Baseline over new, as the ratio of medians.

| Case | Series 1 | Series 2 | Floor | Goal |
|---|---|---|---|---|
| 1 x 32 | 1.64 | 1.55 | 1.5 | 2.2 |
| 8 x 4 | **1.34** | **1.33** | 1.5 | 2.2 |
| 30% for one process, 20 million updates each | **1.37** | **1.15** | 1.8 | 2.5 |
| 1 million keys a process | 1.38 | | | |
| 300,000 keys | **0.90** | **0.94** | | |

In series 1, a table's first 2 MiB stayed on small pages, and one of 8 MiB had no log. Both were changed after it.

**The last step, 05575eb6, has not been timed on a quiet machine.** It joins the loops again, skips the directory where a lane is one segment, and logs during `finish()`. Four processes on a busy Intel machine, in turn with the baseline,
took 0.93, 0.86 and 0.93 s for 1.37, 1.34 and 1.42 with 10 million keys and 40 million updates each. Twelve short phases on 3 million keys took 0.57, 0.54 and 0.56 s for 0.65, 0.73 and 0.63, and 5,000 keys 0.43, 0.55 and 0.41 for 0.50, 0.50 and 0.52.

At 1 x 32 (series 1), of 39 ns an update, applying took 14, making and pushing 11, logging 6.5, and splits 1.5. The goal is 28 ns, and the table's own 22 would have to halve.
At 8 x 4 (series 2), of 53 ns, the table took 17 and the direct path 3. Making and pushing took 9.5, and nearly all the rest is the path between nodes, which this work does not touch.
A hot process takes about 19 ns for each of its updates while 31 others wait, so nothing but sharing its work can reach that floor.

## What is left, in order

1. **Time it again**, also on a faster path between nodes. The table saves as many nanoseconds at 8 x 4 as at 1 x 32; the ratio is lower because the rest is larger.
2. **Replicas for a hot process**, among its node-mates. Neither design tried here shares its work.
3. **Hash once.** An update is hashed three times: for its owner, its lane and its bucket. With [the shortened hash](141-keys-partitions-and-owners.md) on the wire, the table's own could be one multiplication of that.
4. **More lanes for tables over 256 MiB**, where a lane covers several segments. Then other amounts than 1, resumable phases, and `Array`.
5. Nothing here was timed on Zen 5, through Python, or with tables over 256 MiB. No test refuses a table memory while its log is applied.

Traps: whatever reads or assigns an entry goes through `settled()`; `unsettled()` is only for additions and prefetches. A segment can be 512 entries over its limit. And timings on a busy machine differed by more than any two of these designs.
