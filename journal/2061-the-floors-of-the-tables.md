# The tables come near their floors, and still miss them

## What was measured

`relay-phase` with 8 processes on 8 emulated nodes, each on a thread of its own of a Xeon (model 207, 2.4 GHz, AVX-512). The machine's other 24 threads were busy.
Each process makes 80 million updates. The versions ran in turn, three times, and all runs verified.

| | 08f545a7 | 494bcb61 | Now | Now over 08f545a7 | Floor | Goal |
|---|---|---|---|---|---|---|
| Counts, ns an update | 36.4, 37.1, 35.1 | 28.7, 29.0, 26.9 | 28.9, 29.0, 27.1 | 1.26, 1.28, 1.30 | 1.3 | 2 |
| A struct | 49.3, 47.4, 47.1 | 40.7, 36.0, 38.1 | 37.1, 35.0, 35.5 | 1.33, 1.35, 1.33 | 1.4 | 2 |
| Two phases of appends with their commits, s | 14.3, 13.5, 16.5 | 6.4, 5.9, 7.1 | 5.8, 6.1, 6.4 | 2.48, 2.21, 2.60 | 2.5 | 4 |
| ... peak memory, MB | 3,050 | 1,690 | 1,670 | 0.55 | 0.7 | |
| A resumable count in runs, with its commit, ns | | 52.5, 48.2, 55.8 | 42.1, 40.4, 45.3 | | | |

**All three floors of speed are missed, by 1 to 5% in the median.** The path of the main job, in the last row, is 1.19 to 1.25 times as fast as at 494bcb61. Counts that travel alone gained nothing.
The column "Now" also has other changes to links and commits.

Between two loopback addresses at 2 x 4, a count took 27.1, 26.1 and 29.5 ns, and with `RELAY_RUNS=off` 26.5, 25.7 and 30.0. So the 15 to 18% of [entry 1830](1830-counts-in-runs.md) are gone.

`MPI_Alltoallv` over TCP into abseil's map took 50.6, 46.0 and 47.2 ns for a count, and 75.1, 70.8 and 72.1 for a struct. One phase of appends took it 13.3, 15.5 and 14.2 s.

## Runs of k-mers at the owner

The program of [entry 1832](1832-work-at-the-owner.md) on four emulated nodes, in seconds. All gave the same checksum.

| | 494bcb61 | Now | Over the form by hand |
|---|---|---|---|
| By hand, never kept | | 2.35, 2.30, 2.09 | |
| `update_here()` | 4.08, 3.90, 3.58 | 4.04, 3.87, 3.52 | 1.7 |
| ... kept and resumable | 5.82, 5.50, 5.54 | 5.42, 5.13, 5.02 | **2.3**, where the floor is 1.4 |

Entry 1832 had timed only the form that is not kept. The floor leaves Relay 4.6 s of processor time. The check of placement takes 2.2 and the commit 2.2, and a table of 33 million keys 6.
The form by hand never has that table, so no tuning of this design reaches the floor. It would take a container that keeps the runs, and counts each bin when it is read.

## Where the time is

| ns an update | Count | Struct | Append |
|---|---|---|---|
| The benchmark's keys | 2.6 | 2.6 | 2.9 |
| Sending | 5.6 | 4.8 | 5.3 |
| TCP, checksums, packing and widening | 5 | 7 | 8 |
| Into the log | 4.3 | 4.8 | 5.7 |
| From the log into the table, with its growth | 7.5 | 12 | 22 |

No step has a quarter of a count. [Dealing words out](2060-counts-pass-through-one-intake.md) takes 2 to 2.7 ns by itself, a count is dealt out twice, and its bucket takes 3. With the keys, three hashes and the network, that is about 18 ns.
So the goal of 2 is this design's limit on this machine.

## What each change gains

| Change | ns an update, from profiles |
|---|---|
| A struct's search looks at one line first, and the next records and slots are fetched during the other passes | 12.6 to 10.9 |
| The operation's loop tests for no free key and no pause limit | 4.2 to 3.7 |
| A split copies a slot with padding without a stall | 1.6 to 1.1 |
| A commit codes runs where they lie, and packs with the kernels of runs | 10.2 to about 7 |
| A log starts after a sixteenth as many arrivals, if the last one was long | Not timed apart |

## What failed

- **Fetching the builder's slots and groups ahead, in chunks of 128:** 16.6 ns for 15.0. It waits for the second cache, not for branches. It also broke the count of new keys, which reads the builder in the middle of its first pass.
- **Counting out a run's index without a branch:** 3.1 ns for 3.0.
- **A log of four times the runs:** 1.9 ns less, for 240 MB more. That is 2.5% of the time.

## What is left

- **One very long list.** On 256 machines the hottest list had 115 MB, and set the commit's time. Its owner peaked at 744 MB, where it took 527 at 08f545a7. With a list of 0.9 GB that owner was killed at 2.4 GB.
  Going by the code, a merge holds the log, the old run and the new one at once, and a commit stores a row of over 1 MiB uncoded. A long row should stay a run of its own, and be cut into appended rows for a commit.
- Lists of one element that are read as vectors still take 1.3 to 1.45 times as long as at 08f545a7, and those of three elements 1.05. They are packed and then unpacked.
- A sender of runs of k-mers works out each minimizer twice, since `owner()` takes only a key.
