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

## With the later fixes

Commits 149963b and 67dfb3d ran in turn, four times each, on a machine of the same kind.

| Seconds | 149963b | 67dfb3d |
|---|---|---|
| `relay-bench`, 1 x 32, 3 epochs of 20 million | 0.73 (0.69 to 0.77) | 0.74 (0.71 to 0.76) |
| 8 x 4, 20 million | 0.74 (0.71 to 0.77) | 0.72 (0.70 to 0.74) |
| 16 x 16, 4 million | 1.78 (1.70 to 1.91) | 1.80 (1.76 to 1.85) |
| 256 x 16, 100,000 | 1.29 (1.25 to 1.35) | 1.32 (1.25 to 1.34) |
| ... that whole job, with its start and end | 11.97 (10.58 to 13.45) | 14.10 (13.42 to 15.12) |
| 20,000 empty epochs, 1 x 32 | 0.30 (0.28 to 0.37) | 0.31 (0.27 to 0.32) |
| `--resume`, 8 x 4, 20 million | 0.78 (0.77 to 0.78) | 0.80 (0.79 to 0.83) |
| `--combine`, 8 x 4, 20 million | 0.66 (0.65 to 0.67) | 0.67 (0.66 to 0.68) |
| `--batch 16 --flush`, 4 x 4 on two hops | 2.01 (1.87 to 2.14) | 1.96 (1.89 to 2.06) |
| An array's commit, 4 x 4 | 0.12 (0.11 to 0.13) | 0.12 (0.12 to 0.13) |
| A hash map's commit | 0.14 (0.12 to 0.15) | 0.14 (0.13 to 0.15) |
| An array's restore | 0.52 (0.47 to 0.57) | 0.54 (0.48 to 0.65) |
| A hash map's restore | 0.42 (0.40 to 0.45) | 0.96 (0.92 to 1.03) |

The main job is within the noise, and `--resume` is 3% slower. **A job of 4,096 processes on one machine takes about 2 s longer to start and end.** Which fix costs that was not traced. It shows at 1,024 on four cores too (1.6 s for 1.25), mostly as time in the kernel, with no one function that stands out. Such a job has one agent, and no mesh.

## With the fixes up to bug 267

Commits 149963b and d08540e ran in turn, four times each. The host was busy during the first run of 149963b.

| Seconds | 149963b | d08540e |
|---|---|---|
| `relay-bench`, 1 x 32, 3 epochs of 20 million | 0.76 (0.75 to 1.01) | 0.74 (0.72 to 0.79) |
| 8 x 4, 20 million | 0.74 (0.71 to 0.79) | 0.74 (0.73 to 0.74) |
| 16 x 16, 4 million | 1.85 (1.77 to 2.12) | 1.82 (1.80 to 1.93) |
| 256 x 16, 100,000 | 1.31 (1.29 to 1.67) | 1.36 (1.33 to 1.39) |
| ... that whole job, with its start and end | 12.5 (9.6 to 21.3) | 14.5 (12.9 to 16.9) |
| 20,000 empty epochs, 1 x 32 | 0.28 (0.25 to 0.33) | 0.27 (0.26 to 0.30) |
| `--resume`, 8 x 4, 20 million | 0.78 (0.76 to 0.84) | 0.84 (0.81 to 0.87) |
| An array's commit in memory, 4 x 4 | 0.12 (0.11 to 0.13) | 0.12 (0.12 to 0.14) |
| A hash map's commit | 0.15 (0.13 to 0.16) | 0.14 (0.13 to 0.15) |
| An array's restore | 0.61 (0.60 to 0.62) | 0.58 (0.49 to 0.62) |
| A hash map's restore | 0.42 (0.40 to 0.48) | 1.01 (0.92 to 1.04) |

**`--resume` is 7% slower**, and the main job at 256 x 16 perhaps 4%. A commit to a directory syncs one more small file (259), which was not timed.

Signed connections doubled the start of 1,000 launchers on one machine, and put off the news of a crash there. So they are no longer used on such a machine: see [bug 65](bugs/65-many-agents.md).

Each bug's own file has its other costs, such as the second read of `relay-kmer`'s input (16), and news that waits for paused agents (60).

## With the fixes up to bug 387

Commits 149963b and 425bb3a ran in turn, four times each. One try was undone afterwards, which ran only with statistics.

| Seconds | 149963b | 425bb3a |
|---|---|---|
| `relay-bench`, 1 x 32, 3 epochs of 20 million | 0.72 (0.69 to 0.76) | 0.70 (0.67 to 0.71) |
| 8 x 4, 20 million | 0.72 (0.69 to 0.73) | 0.75 (0.72 to 0.80) |
| 256 x 16, 100,000 | 1.21 (1.19 to 1.23) | 1.25 (1.25 to 1.29) |
| ... that whole job, with its start and end | 13.0 (12.5 to 14.2) | 15.2 (14.1 to 16.0) |
| 20,000 empty epochs, 1 x 32 | 0.26 (0.24 to 0.29) | 0.30 (0.28 to 0.35) |
| `--resume`, 8 x 4, 20 million | 0.78 (0.76 to 0.81) | 0.79 (0.75 to 0.83) |
| An array's commit in memory, 4 x 4 | 0.12 (0.11 to 0.13) | 0.12 (0.11 to 0.13) |
| A hash map's commit | 0.14 (0.13 to 0.14) | 0.15 (0.13 to 0.15) |
| An array's restore | 0.49 (0.47 to 0.57) | 0.51 (0.48 to 0.55) |
| A hash map's restore | 0.40 (0.37 to 0.41) | 0.96 (0.93 to 1.00) |
| `relay-kmer count`, 300 million bases on 32 processes | 0.31 (0.30 to 0.33) | 0.31 (0.31 to 0.31) |
| `relay-kmer unitigs` | 1.33 (1.30 to 1.43) | 1.46 (1.44 to 1.48) |
| 1,000 tiny commits from Python, 8 x 4 | 0.93 (0.90 to 1.02) | 1.98 (1.96 to 2.09) |

**The main job is 3% to 4% slower on several nodes, an empty epoch about 2 us slower, and `unitigs` 10%.** Which fixes cost that was not traced. A commit from Python takes 1 ms more (8, 310).

## With the fixes up to bug 471

Commits 149963b and fbaa0ee ran in turn, four times each. Of the later mends, only one touches an update, and it moves one line of the slow path.
For the commits to a directory, `relay-updates-cost` was built with one in its `Checkpoints`.

| Seconds | 149963b | fbaa0ee |
|---|---|---|
| `relay-bench`, 1 x 32, 3 epochs of 20 million | 0.71 (0.69 to 0.74) | 0.71 (0.68 to 0.77) |
| 8 x 4, 20 million | 0.74 (0.70 to 0.80) | 0.77 (0.72 to 0.81) |
| 256 x 16, 100,000 | 1.30 (1.24 to 1.32) | 1.30 (1.28 to 1.34) |
| ... that whole job, with its start and end | 12.8 (11.8 to 13.5) | 15.4 (14.7 to 15.9) |
| 20,000 empty epochs, 1 x 32 | 0.29 (0.26 to 0.30) | 0.28 (0.26 to 0.30) |
| `--resume`, 8 x 4, 20 million | 0.78 (0.78 to 0.81) | 0.79 (0.77 to 0.85) |
| An array's commit in memory, 4 x 4, 64 MB each | 0.12 (0.11 to 0.13) | 0.11 (0.11 to 0.12) |
| A hash map's commit | 0.14 (0.12 to 0.14) | 0.12 (0.12 to 0.14) |
| An array's restore | 0.53 (0.47 to 0.56) | 0.52 (0.50 to 0.57) |
| A hash map's restore | 0.39 (0.35 to 0.41) | 0.92 (0.86 to 0.97) |
| An array's commit to a directory on the local disk, 16 MB each | 0.18 (0.17 to 0.21) | 0.17 (0.17 to 0.18) |
| A hash map's commit there | 0.17 (0.15 to 0.17) | 0.17 (0.16 to 0.17) |
| 20 million updates of an `Array`, 4 x 4 | 0.30 (0.26 to 0.31) | 0.27 (0.22 to 0.31) |
| ... with a pause limit | 0.31 (0.24 to 0.32) | 0.31 (0.30 to 0.34) |
| As many questions of a `Gather` | 1.08 (0.90 to 1.29) | 1.02 (0.96 to 1.27) |
| ... with a pause limit | 1.00 (0.98 to 1.18) | 1.17 (1.02 to 1.27) |
| `relay-kmer count`, 300 million bases on 32 processes | 0.30 (0.29 to 0.31) | 0.32 (0.31 to 0.32) |
| `relay-kmer unitigs` | 1.28 (1.25 to 1.30) | 1.40 (1.36 to 1.47) |

The main job's medians are 1% to 4% slower, and every range overlaps. Commits are level, to a directory too. **A job of 4,096 processes on one machine takes 2.5 s longer to start and end, a hash map's restore 2.3 times as long,
`unitigs` 10% longer and `count` 5%.** With a pause limit, containers may be up to a sixth slower (450, 451), though those ranges overlap too. A commit from Python was not timed again.
