# With KFF, rank 0 only writes

## The problem

The floor is 3 times KMC. On a quiet machine with 32 threads of Zen 3, cef35c67 wrote 1 Gbase as KFF 2.7 times as fast at k = 63, and 2.3 times at k = 127.

**[The two extra threads](292-the-lead-writes-behind.md) were a wrong guess, and are reverted.** They lost in all twelve pairs. Seconds, medians of three in turn:

| k | With them | Without | KMC |
|---|---|---|---|
| 21 | 1.23 | 1.09 | 5.55 |
| 31 | 1.35 | 1.18 | 5.48 |
| 63 | 2.16 | 1.78 | 5.73 |
| 127 | 2.21 | 1.94 | 5.03 |

`dd` writes and syncs the 2.3 GB of k = 127 in 0.98 s, so the disk was not the limit. All waited for rank 0, which also had a full share of the buckets.

## The options

On another such machine, whose host was often busy. These are the two quieter runs of three, at k = 63:

| | Seconds | Of those, in `pwrite` |
|---|---|---|
| Without the threads | 2.34, 1.89 | 0.65, 0.57 |
| Rank 0 gets no buckets | 1.88, 1.55 | 0.59, 0.57 |
| `fallocate` for each section | 1.92, 1.50 | 0.44, 0.34 |
| **Both** | 1.52, 1.41 | 0.43, 0.38 |
| Both, in writes of 1 MiB for 256 KiB | 1.51, 1.45 | 0.39, 0.39 |
| Both, and those writes with `O_DIRECT`, eight at a time | 1.71, 1.62 | |

Rank 0 is spared from 16 processes on, where that gives the others at most a fifteenth more. That number was not tuned.
Space is set aside only on ext4, the one file system that was measured.

## Where it stands

**The final code was not timed in turn with KMC, and k = 127 is unconfirmed:** it needs 1.68 s. All three series at that k were disturbed.
With both changes, and the disk nudged every 32 MiB for today's 8, it took 1.43, 1.82 and 2.01 s. With 8 it took 2.13 to 3.52, in runs whose reading was 1.7 to 5 times as slow as usual.

On the quiet machine, cef35c67 was 1.8 to 5.3 times as fast as KMC with KFF, in less memory, in one run each of k = 4, 5, 7, 9 to 15, 17 and 19.
From two gzipped files it took 1.53, 2.46 and 2.51 s at k = 21, 63 and 127, and one run of KMC 8.46, 9.02 and 8.22.

FastK 13b5f7e ran once, in turn with 77d20831, on 4 cores of a shared machine:

| k | Histogram | KFF | FastK, without a table |
|---|---|---|---|
| 21 | 2.79 | 3.18 | 16.28 |
| 31 | 2.06 | 2.79 | 17.51 |
| 63 | 2.05 | 4.14 | 21.85 |
| 127 | 1.65 | 3.65 | 15.45 |

## What is left, in order

1. Run `bench/kmer/compare kff -k 127` on a quiet machine.
2. An unsorted dump in text occupies rank 0 too, and may gain from `occupies_lead`.
3. Try `fallocate` on XFS.
4. Unitigs against Cuttlefish.
