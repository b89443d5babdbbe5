# Where a36902c4 stands against earlier versions and peers

The aim was twice bba8e21 at 256 x 16, and twice the best peer. **We reached 1.25, and 1.2 to 2.4 times MPI.** [Real machines](380-the-whole-phase.md) show no gain in bulk traffic at all.

Unless a section says otherwise, runs were made in turn on an otherwise idle machine with 32 threads of Zen 3. All of Relay's benchmarks verified, and no run was dropped.
Rates are millions of updates a second. Ratios are of medians, and bold ones miss their floor.

## bba8e21

These are the cases of `bench/versions/run.py`. Rates drifted upward during the series, which favours the new code a little, since it ran second.

| Case | bba8e21 | Now | Ratio | Floor |
|---|---|---|---|---|
| 1x32 | 2675, 2450, 2495 | 2456, 2709, 2725 | 1.09 | 1.0 |
| 1x32-hot | 1080, 1169, 1146 | 817, 825, 1158 | **0.72** | 1.0 |
| 1x32-zipf | 1056, 971, 1427 | 984, 1344, 1425 | 1.27 | 1.0 |
| 8x4 | 865, 918, 859 | 877, 915, 996 | **1.06** | 1.5 |
| 8x4-hot | 420, 503, 549 | 489, 443, 578 | **0.97** | 1.0 |
| 8x4-zipf | 421, 446, 523 | 446, 453, 572 | 1.02 | 1.0 |
| 16x16 | 555, 610, 631 | 817, 872, 1009 | **1.43** | 1.7 |
| 16x16-hot | 494, 514, 596 | 549, 581, 697 | 1.13 | 1.0 |
| 16x16-zipf | 552, 558, 562 | 585, 663, 673 | 1.19 | 1.0 |
| 2x16 | 1254, 1202, 1226 | 1241, 1278, 1378 | 1.04 | 0.97 |
| 32x1 | 678, 956, 899 | 812, 820, 919 | **0.91** | 0.97 |
| ragged | 562, 580, 638 | 748, 866, 932 | 1.49 | 0.97 |
| 16x16-empty, µs | 1067, 1087, 780 | 673, 565, 572 | 1.87 | 0.97 |
| 16x16-lone, µs | 192, 192, 184 | 204, 197, 180 | 0.97 | 0.97 |
| 16x16-replies, µs | 6914, 6453, 6518 | 6705, 6716, 6376 | 0.97 | 0.97 |
| 256x16 | 373, 408, 409 | 476, 511, 556 | **1.25** | 1.6 |
| 256x16-hot | 264, 284, 283 | 284, 316, 320 | **1.12** | 1.25 |
| 256x16-zipf | 264, 290, 309 | 253, 276, 304 | **0.95** | 1.25 |

We took 0.72 for a loss, and timed the doubtful cases again on another such machine.

| Case | bba8e21 | Now | Ratio |
|---|---|---|---|
| 1x32-hot, 20 runs | 15 from 793 to 923, and 5 from 1066 to 1156 | 9 from 792 to 848, and 11 from 1036 to 1140 | 1.06, of the means |
| 32x1 | 808, 803, 822, 843, 728 | 863, 873, 872, 698, 769 | 1.07 |
| 8x4-hot | 418, 421, 493, 452, 518 | 417, 422, 432, 433, 423 | **0.94** |
| 8x4 | 878, 865, 871, 902, 824 | 933, 897, 901, 865, 898 | **1.03** |

**A hot target has two speeds in both versions**, so three runs say little. We did not find what picks one. A small loss at 8 x 4 with a hot target has now shown in three series.

The profiles and the designs that lost are in [251](251-where-8-by-4-spends-its-time.md), [340](340-lending-with-a-core-each.md) and [341](341-cells-for-one-target.md) for 8 x 4 and 16 x 16,
and in [241](241-lanes-at-256-nodes.md) and [350](350-what-is-left-at-256-by-16.md) for 256 x 16.

A count at 256 x 16, with `--kmers 100000 --items 3000000`, put **6.79** bytes on the wire for each update that left its node, in one run. It was 9, and the floor is 6.5.

## d4a1f91, the first whole version

| Case | d4a1f91 | Now | Ratio |
|---|---|---|---|
| 1x32 | 1865, 2142, 2148 | 2778, 2911, 2695 | 1.30 |
| 1x32-hot | 667, 681, 792 | 804, 810, 1119 | 1.19 |
| 8x4 | 820, 916, 896 | 947, 986, 994 | 1.10 |
| 16x16 | 340, 387, 390 | 806, 893, 885 | 2.29 |
| 256x16 (scale 0.3) | 155, 210, 209 | 468, 486, 485 | 2.32 |

## MPI_Alltoallv

By `scripts/compare`, with Open MPI 4.1. Each row names the case and MPI's setting. The manual gives MPI's best.

| Case | MPI | Relay | Ratio |
|---|---|---|---|
| uniform, 32K single copy | 1428, 1584, 1552 | 2663, 2754, 2621 | 1.72 |
| uniform, 16K two copies | 1033, 1223, 1157 | 2663, 2754, 2621 | 2.30 |
| hot, 64K two copies | 624, 765, 761 | 1045, 1129, 807 | 1.37 |
| hot, 128K two copies | 567, 629, 726 | 1045, 1129, 807 | 1.66 |
| hot, 128K single copy | 517, 590, 592 | 1045, 1129, 807 | 1.77 |
| 8x4, pairwise 60K | 643, 705, 651 | 1008, 907, 943 | 1.45 |
| 8x4, pairwise 256K | 725, 774, 760 | 1008, 907, 943 | 1.24 |
| 16x16, linear 16K | 357, 385, 368 | 804, 887, 890 | 2.41 |

## bale

This ran on an idle machine with 32 Intel Xeon threads, the only one that had bale. Both libraries ran `bench/convey/main_job.c` under OpenSHMEM, with 40 million uniform or 10 million hot items a process.
bale 0.6.0 was built for that processor. Of two or four buffers of 8, 32 or 128 KiB, four of 32 were its best in both cases.

| Case | bale | Relay's `convey.h` | Ratio |
|---|---|---|---|
| Uniform | 2306, 2321, 2310, 2283, 2324 | 4178, 2658, 3223, 3175, 3884 | 1.40 |
| Hot | 753, 758, 711, 757, 761 | 1066, 993, 1069, 1066, 1088 | 1.41 |

## Containers, and YGM

Six processes on that Intel machine, in three rounds.

| Case | Rounds | At most |
|---|---|---|
| Append to `Lists`, in mailboxes of 6.6 ns | 5.55, 4.95, 5.13 | 9 |
| ... to `KeyedLists` | 8.44, 8.08, 7.76 | 9 |
| Byte items | 1.88, 1.61, 1.47 | 3 |
| Gather from an array | 3.88, 2.62, 3.38 | 4 |
| ... from a map | **4.38, 4.25**, 3.79 | 4 |
| Fanning out, over a large cap | 0.87, 0.88, 0.93 | 1.2 |
| A hop beside 15 idle containers, over none | 1.47, 1.52, 1.46 | 2 |
| A small container like the last, ms | 0.006 | 0.3 |
| ... of a new size | **1.25, 1.26, 1.26** | 0.3 |
| Two processes of three threads over six: an array; a map | 1.55, 1.59, 1.61; 1.89, 1.89, 1.85 | 2 |

| Program | Times YGM's speed | Lines; YGM's |
|---|---|---|
| Search by levels | 3.7, 4.0, 4.1 | 38; 39 |
| ... asynchronous in both | 2.3, 2.3, 2.1 | 28; 29 |
| Components | 6.6, 6.5, 6.6 | 22; 38 |
| ... asynchronous in both | 2.4, 1.9, 2.3 | 27; 28 |
| ... against its `disjoint_set`, whose labels were not compared | 23.3, 22.6, 22.7 | **22; 17** |
| Tips | 3.2, 3.3, 3.4 | 51; 52 |

## KMC

Seconds for a billion bases on Zen 3, with KMC 3.2.1. These runs were only timed; [the answers](verification/last-features.md) were compared in others.

| Case | KMC | `relay-kmer` | Ratio |
|---|---|---|---|
| k = 21, to KFF | 5.59, 5.62, 5.60 | 0.99, 1.02, 1.00 | 5.6 |
| k = 31 | 5.49, 5.46, 5.45 | 1.07, 1.06, 1.05 | 5.2 |
| ... from gzip | 8.35 | 1.39, 1.39, 1.35 | 6.0 |
| k = 63 | 7.62, 6.29, 5.75 | 1.64, 1.54, 1.58 | 4.0 |
| k = 127 | 5.51, 5.30, 5.22 | 1.62, 1.56, 1.54 | 3.4 |
| k = 6; k = 8 | 0.92; 0.91 | 0.44; 0.48 | 2.1; 1.9 |
| Two billion bases at k = 21: KMC with `-m2 -w`, and 14 processes of 73 MiB | 6.34, 6.44, 6.08 | 5.19, 5.34, 4.33 | 1.2 |
| ... 10 of 102 MiB | | 5.59, 6.22, 5.35 | 1.1 |

In the last two, KMC took 1.9 GiB, and `relay-kmer` 0.64 and 0.70.

A second series, of 7f71c6f8 on another Zen 3, covers every case of the floor of 3. Both programs found as many distinct k-mers in each run.
For the histogram KMC ran with `-w`, so it wrote nothing. **KFF at k = 127 only just holds**, and one of its three pairs gave 2.94.

| k, input | Histogram: KMC | `relay-kmer` | Ratio | KFF: KMC | `relay-kmer` | Ratio |
|---|---|---|---|---|---|---|
| 21, plain | 5.31, 5.31, 5.30 | 0.83, 0.78, 0.90 | 6.4 | 5.29, 5.36, 5.49 | 1.08, 0.99, 0.95 | 5.4 |
| 31, plain | 5.32, 5.33, 5.37 | 0.68, 0.71, 0.82 | 7.5 | 5.82, 5.30, 5.35 | 1.03, 1.09, 1.14 | 4.9 |
| 63, plain | 5.72, 5.45, 5.76 | 0.72, 0.77, 0.73 | 7.8 | 8.30, 5.57, 5.61 | 1.56, 1.54, 1.52 | 3.6 |
| 127, plain | 4.85, 4.85, 5.05 | 0.63, 0.68, 0.79 | 7.1 | 5.16, 5.12, 5.05 | 1.70, 1.74, 1.57 | 3.0 |
| 21, gzip | 7.92, 7.96, 8.35 | 1.03, 1.06, 1.00 | 7.7 | 7.84, 8.17, 8.28 | 1.27, 1.31, 1.23 | 6.4 |
| 31, gzip | 8.16, 8.41, 8.25 | 0.92, 0.90, 1.09 | 9.0 | 8.34, 8.49, 8.15 | 1.35, 1.30, 1.30 | 6.4 |
| 63, gzip | 8.38, 8.54, 8.56 | 1.04, 1.00, 1.13 | 8.2 | 8.37, 9.63, 8.49 | 1.68, 1.71, 1.92 | 5.0 |
| 127, gzip | 7.54, 7.65, 7.70 | 0.92, 0.92, 1.11 | 8.3 | 7.89, 8.14, 8.21 | 1.87, 1.79, 2.13 | 4.4 |
