# Which floors of keeping the state hold?

All rows were measured anew, with `copies` = 2, on four cores of a busy Intel machine. Every run verified, but for those of the last table, whose program checks nothing.

## The table

| | 08f545a7 | Now | Floor | |
|---|---|---|---|---|
| One large phase and ten that change 1%, with commits: counts; a struct; appends, in s | 1.74; 2.20; 5.33 | 1.12; 1.65; 0.86 | | |
| ... times as fast as at 08f545a7 | | **1.6; 1.3;** 6.2 | 2.2 | Missed for maps |
| ... over the same job without a `State` | 1.9; 2.1; 4.8 | 1.5; 1.9; 1.3 | | The goal is 1.25 |
| A later commit, over the first | 0.8; 1.0; 0.9 | **0.28; 0.34;** 0.03 | 0.2 | Missed for maps |
| Peak memory with commits, over that without, on 16 nodes | 1.52; 1.68; 1.45 | 1.14; 1.04; 1.15 | No more | Holds |
| A killed host among 32, over a calm phase | 1.7 | **1.59** | 1.35 | Missed |
| A drain among 32 | 2.2 | 1.13 to 1.14 | 1.25 | Holds |
| A link at a tenth among 8, with `--drain-slow` | 9.2 | **2.5 to 2.6** | 2.5 | Just missed |
| `never_ends.sh` | Never ends | Ends after 1, 1 and 2 kills | Three | Holds |
| Six of 32 hosts get notice | | 1.42, and no state lost | 1.6 | Holds |

- The first four rows are `relay-phase --updates 20e6 --phases 11 --later-share 0.01`, with half as many appends, on four emulated nodes. They are medians of three runs in turn. The worst took 1.16, 1.80 and 0.94 s, with later commits of 0.28, 0.35 and 0.06.
- Memory is one run each, with 5 million appends. The struct's table now takes 118 MB by itself, for 88, which flatters its ratio. With commits it takes 124 MB, for 148.
- The faults are those of [2040](2040-leaving-at-a-commit.md), and 08f545a7 was not run again for them. Calm phases took 14.8 to 14.9 s among 32 and 16.5 to 16.6 s among 8. A drain took 16.8 to 17.0 s, and the slow link 41.7 to 43.6 s. The kill and the notice are one run each.
- Three more rounds ran six jobs at once on those cores. There a kill cost 1.59 to 1.63, the notice 1.34 to 1.49, the slow link 2.0 to 2.4, and **a drain 1.16, 1.28 and 1.35.**

## What was built and timed for each floor that is missed

| Floor | Built and timed | Only calculated |
|---|---|---|
| The two for maps | Differences of bytes ([131](131-copies-of-what-changed.md)), which is 08f545a7. A chain whose changes are found by looking its keys up, in the six forms of [1880](1880-a-commit-is-a-chain.md) and the two below | Marks set by updates, dirty pages, fingerprints, a plain copy |
| A killed host | Tallies, and commits of slices ([1870](1870-a-long-phase-commits-its-slices.md)), both on 8 hosts. Snapshots ([1872](1872-snapshots-between-commits.md)) at two paces ([2023](2023-the-pace-of-stops.md)), and [wider groups](2022-wider-groups.md) | A cut without a stop |
| A slow link | A hand-over through that link, at 7.7. A rebuild from parity, named by the host's own alarm or by [the lowest agent](2041-a-link-is-judged-by-what-it-carries.md) | To judge it by the bytes that the others count |

**So only one new design was built for the maps' two floors,** in several forms. The others either can miss a write or take more memory than before.

- 2.2 times as fast would be 0.79 s for counts and 1.00 s for the struct. The job without a `State` and its first commit already take 0.86 and 1.04 s. So no way of finding changes can meet that floor with this job over loopback.
- In the killed run of one round, 4.1 s of work were lost, the regroup took 1.4 s, the restore 3.8 s, and the phase then 16 s. The floor leaves 1.5 s for the middle two. That array's commit is too dear for any stop.

## Two changes to the comparison

**Entries whose hint is wrong are searched in batches.** After segments had split, each such search waited for memory by itself, and the hints were thrown away again and again.
In a job of 40 later phases, the last commits of counts went from about 75 to 60 ms, and of the struct from 100 to 115 to about 95. The entries with right hints now go in batches too, which took a usual commit of counts from 30 to 26 ms, and of the struct from 55 to 51.
A tighter loop without the prefetches gained next to nothing, since it waited for the slots. Of what remains, expanding the piece is about a quarter for counts and a half for the struct, and reading the table a fifth.

**A chain that has no room for another piece like its last is not compared.** A table of which a quarter changes in each phase was compared in full, only to be saved whole, in about a third of its commits.
The guess is the last piece's size, scaled down if fewer updates were sent. If it is wrong, a compaction comes early. It can't miss a change.

| 160 million updates of 32 million structs, with 16 commits, on four emulated nodes | Seconds | Of which commits | Peak MB |
|---|---|---|---|
| Without a `State`, at either commit | 2.6 | | 522 |
| 08f545a7 | 11.2, 12.1, 12.1 | 8.5 to 9.2 | 1,156 |
| Before these changes | 15.0, 15.6 | 12.1, 12.7 | 866 |
| Now | 12.6, 12.7, 13.1 | 9.9 to 10.3 | 865 |

**That job is still slower than at 08f545a7 over loopback,** where bytes cost less than their code. Its peak is a quarter lower.
