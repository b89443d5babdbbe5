# Rank 0 of relay-kmer writes on two more threads

## The problem

KFF at k = 127 was [2.5 times KMC](213-against-kmc-and-fastk.md), and the floor is 3, or 1.7 s. On that machine `dd` takes 0.57 s to put 2.3 GB in the page cache, and 0.94 to 1.15 s with the sync.
No count is known before 0.3 s, so the limit is about 1.4 s. KMC does not sync. In a profile, rank 0 had three times the work of any other, and half of that in the kernel.

## The options

| Option | |
|---|---|
| `O_DIRECT` | No faster in `dd`: 0.88 to 1.44 s with one writer, and 1.00 to 1.39 with 32. |
| The processes of rank 0's host write themselves | Eight of `dd` took 0.76 to 0.90 s. But it is a second path beside that for other hosts, and each section needs a round trip for its place. Not built. |
| **One thread writes batches of 8 MiB, and another hands them to the disk** | It serves every output, and small ones start no thread. |

At k = 127, with 32 processes on three shared cores, rank 0's main thread went from 1.41 to 0.94 s of processor time. The others take 0.41.

## Where it stands

**The one series on 32 threads of Zen 3 was too disturbed to show a gain, or to confirm the floors.** The host withheld 10 to 29% as much processor time as was used, which
holds up 32 processes in step far more than it does KMC. The histogram, whose code is unchanged, took up to four times its earlier time. Seconds, of three runs:

| k | Histogram | KFF | KFF before (faad6222) | From gzip: histogram; KFF, best | KMC to KFF | GiB, and KMC's |
|---|---|---|---|---|---|---|
| 21 | 1.86, 2.15, 1.05 | 2.23, 3.30, 1.56 | | 1.18; 1.67 | 8.03, 7.34, 6.06 | 3.1, 5.4 |
| 31 | 1.40, 1.38, 0.73 | 2.53, 2.47, 1.64 | 2.09, 2.07, 1.51 | 0.99; 2.02 | 7.14, 8.08, 6.67 | 2.2, 9.0 |
| 63 | 2.45, 2.83, 1.21 | 3.35, 4.83, 2.86 | 2.57, 2.95, 2.40 | 1.76; 3.16 | 11.44, 7.80, 8.55 | 2.0, 10.6 |
| 127 | 0.69, 0.80, 1.25 | 2.18, 2.86, 3.01 | 3.56, 2.92, 2.54 | 0.94; 2.36 | 6.62, 5.92, 5.91 | 1.6, 9.0 |

In one run each of k = 4, 5, 7, 9 to 15, and 17, it was 1.4 to 8 times as fast as KMC, in less memory, also with KFF. The closest was k = 4: 0.63 s for 0.87, and 0.73 GiB for 0.8.

The other peers ran once each on three cores of a loaded Intel machine, so these are seconds of processor time:

| k | Histogram | KFF | FastK 13b5f7e, without a table | HySortK 1542fe3, from FASTA |
|---|---|---|---|---|
| 21 | 9.4 | 11.8 | 48.7 | |
| 31 | 10.5 | 15.0 | 51.2 | 168 |
| 63 | 9.1 | 15.4 | 64.8 | |
| 127 | 7.4 | 14.6 | 42.8 | |

HySortK fell back on its in-place sort, and its histogram differs slightly from ours, which was not looked into. Cuttlefish 3 could not be built, since its Rust dependencies were out of reach.

## What is left, in order

1. Run `bench/kmer/compare kff -k 127` on a quiet machine, and for k = 31 and 63. If 599b81c1 gains nothing there, revert it.
2. Rank 0 still copies each byte twice, and has a full share of the buckets.
3. Unitigs against Cuttlefish.
