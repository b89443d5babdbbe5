# What the rules, lanes and the shorter endgame come to, together

Each change has its own figures in its own entry. This asks whether anything was lost between them. It compares c7fd9b7d with bba8e21, in turn,
four runs each, on 32 threads of Zen 3 with emulated nodes: `bench/versions/run.py build/bin --rounds 1 --cases ...`. Every run was verified.

| Case | bba8e21 | c7fd9b7d | Gain, by medians |
|---|---|---|---|
| 256 x 16, M/s | 376, 355, 369, 369 | 370, 344, 367, 357 | 0.98 |
| 16 x 16 | 557, 530, 520, 592 | 626, 603, 668, 608 | 1.14 |
| 8 x 4 | 811, 923, 870, 880 | 812, 815, 856, 889 | 0.95 |
| 1 x 32 | 2,408, 2,692, 2,376, 2,682 | 2,602, 2,438, 2,803, 2,471 | 1.00 |
| 16 x 16, hot | 498, 512, 516, 497 | 523, 488, 546, 502 | 1.01 |
| 8 x 4, hot | 418, 489, 495, 413 | 402, 411, 424, 338 | 0.90 |
| 16 x 16, an empty epoch, us | 1,037, 962, 1,151, 1,135 | 877, 1,101, 951, 819 | 1.19 |
| 8 x 4, an empty epoch | 173, 198, 194, 202 | 207, 208, 213, 215 | 0.93 |
| 16 x 16, a lone item | 213, 188, 220, 262 | 196, 217, 237, 184 | 1.05 |
| 8 x 4, a round of replies | 489, 502, 511, 494 | 471, 513, 467, 506 | 1.02 |

Only two rows lie wholly outside the old range: 16 x 16 is faster, and the empty epoch at 8 x 4 is slower. The stream at 8 x 4 has now come out at 0.95 or 0.96 in three series,
so that is probably real too. [Lanes](120-lanes.md) are not the cause: they gave 1.01 there against the commit before them. The first suspect is
[the check for a second thread](98-two-threads-at-once.md), which `advance` and every renewal of a window now pass. That is a guess. Time 3c9ecbbe against 4412426a to settle it.

## Counting

`relay-bench --kmers 10000000` at c7fd9b7d against 266894c7, three runs each in turn on Zen 3, in M/s. **This series gives no ratio:** in five of its six runs the
processors waited 52 to 374 s for their host. It shows only that every count was right. [The earlier series](142-counts-wait-for-their-segment.md) stand, and the last change to the counting loop is still untimed.

| Case | 266894c7 | c7fd9b7d |
|---|---|---|
| 1 x 32 | 157, 292, 280 | 652, 406, 897 |
| 8 x 4 | 305, 148, 442 | 621, 224, 638 |
| A hot process | 129, 115, 131 | 184, 170, 235 |
| 300,000 keys | 917, 354, 977 | 402, 374, 871 |
