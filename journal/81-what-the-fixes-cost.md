# What did the fixes since 149963b cost?

Commits 149963b and 2bb67c4 ran in turn, three times each, on an otherwise idle AMD machine of 32 threads. The table has the median and the range.
The host was busy during the last run of 2bb67c4, which has its worst figure in each of the first three rows.

| Seconds | 149963b | 2bb67c4 |
|---|---|---|
| `relay-bench`, 1 x 32, 3 epochs of 20 million | 0.73 (0.73 to 0.77) | 0.76 (0.73 to 0.80) |
| 8 x 4, 20 million | 0.83 (0.75 to 0.85) | 0.75 (0.72 to 1.33) |
| 16 x 16, 4 million | 1.77 (1.71 to 1.87) | 1.83 (1.81 to 2.02) |
| 256 x 16, 100,000 | 1.30 (1.27 to 1.55) | 1.27 (1.22 to 1.40) |
| 20,000 empty epochs, 1 x 32 | 0.25 (0.23 to 0.27) | 0.27 (0.23 to 0.33) |
| `--resume`, 8 x 4, 20 million | 0.81 (0.78 to 0.81) | 0.81 (0.80 to 0.84) |
| `relay-updates-cost --part commits`, 16 processes: an array's commit | 0.10 (0.10 to 0.11) | 0.07 (0.07 to 0.09) |
| ... a hash map's commit | 0.12 (0.12 to 0.15) | 0.10 (0.08 to 0.10) |
| ... an array's restore | 0.51 (0.48 to 0.54) | 0.52 (0.49 to 0.54) |
| ... a hash map's restore | 0.40 (0.35 to 0.46) | **0.95 (0.87 to 0.98)** |

- **A restore into a hash map that already has entries takes 2.4 times as long.** By reading, that is the fix of bug 19: the table is dropped, and grows again.
- Commits only seem faster. The first restore now saves the state, and so pays for the fresh pages that the first commits did (bug 18).
- The main job may be up to 3% slower. An earlier series of five, at c02f853, gave 0.73 s against 0.70 at 1 x 32, 1.74 against 1.69 at 16 x 16,
  and 0.79 against 0.75 with `--resume`. Every range of the two commits overlaps.

Each bug's own file has its other costs, such as the second read of `relay-kmer`'s input (16), and news that waits for paused agents (60).
