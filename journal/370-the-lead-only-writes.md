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
