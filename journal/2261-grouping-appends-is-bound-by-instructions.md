# Grouping appends is bound by instructions

## The problem

Two phases of appends with their commits must be 2.5 times as fast as at 08f545a7, and were [2.2 to 2.6 times](2061-the-floors-of-the-tables.md). The table alone, with the benchmark's keys on a busy Xeon, took this.

| Step | ns an append |
|---|---|
| Into the log | 4.0 |
| Finding each record's group, and counting | 8.7 |
| Headers and index, for 10 million rows in all merges | 2.8 |
| Copying the elements | 5.0 |
| Fresh pages | 2.7 |

The first pass takes as long when it is run again at once, so it does not wait for memory.

## What was tried

Each figure is from profiles of the versions in turn, twice.

| Change | ns an append | |
|---|---|---|
| The top of the hash chooses the builder's slot, which saves a few instructions | 8.7 to 7.1 and 7.9 | Kept |
| The copy no longer fetches its group ahead | 4.4 to 4.0 | Kept |
| A merge of under 2 MiB does not look for long lists | 0.2 less | Kept |
| A lookup without branches, whose misses wait in a list | 7.6 to 11.2 | |
| Passes of their own for finding and counting, and for places and copies, in case loads wait for stores to unknown addresses | 12.3 to 14.3 | |
| The builder's scratch memory on huge pages; twice the slots; slots of 16 bits | Each within 0.3 | |
| Fetching ahead of the headers | None | |
| A loop of fixed length for a full group of the column code | None, and counts were slower | |

## The result

`relay-phase --work append --keep commit --phases 2` with 8 processes on 8 emulated nodes of a quiet AMD EPYC of 32 cores. The versions ran in turn, and all verified.

| | 08f545a7 | f03897a4 | Ratio |
|---|---|---|---|
| Seconds | 13.4, 11.5, 11.8, 12.7 | 4.76, 4.62, 5.67, 4.98 | 2.82, 2.49, 2.08, 2.55 |
| Peak memory, MB | 3,050 | 1,630 | 0.53 |

**The medians give 2.51, so the floor is met with no margin,** and two of the four pairs miss it. The changes above are about 2 ns of 55, and 5192013e was not timed on this machine.
Of 4.9 s, the first phase takes 3.1 and its commit 1.3. A quarter of that commit is the lists' own, to walk and code their rows. The rest is copies, parity, checksums and TCP. The goal of 4 is beyond this design.

## Lists of one element that are read as vectors

Five million of them take one process 1.05 to 1.2 times as long as at 08f545a7, or 1.5 times without freeing them. Appending takes half as long as it did, and the first read then makes the vectors, at 130 ns each.
Inserting those keys as new ones took that read from 0.72 to 0.69 s, in the medians of twelve runs.

The rest is not mended. A part packs before it knows how it will be read, and one that stayed in vectors while its lists are short would take twice as long for a program that reads spans.
To build a run's index only when it is needed would save about 5%, but each reader of spans would then walk all rows once more. That was not built.
