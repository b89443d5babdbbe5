# relay-kmer gives up buckets until the rest fit

## The problem

Super-k-mers stayed in memory until all input was read, so a limit ended the job. Three things made it worse, on 1 Gbase
from `bench/kmer/make-reads`. The minimizer had min(k - 1, 13) bases, so up to k = 14 hardly two k-mers travelled together: 9.2 to 9.6 GiB. All
copies of poly-G went to one process. And memory that filled bit by bit passed `--max-memory` by 1%.

## Passes

| Option | |
|---|---|
| Spill buckets to a disk, as KMC does | Reads the input once, but needs a disk on every node. Not built. |
| Estimate the passes beforehand | The estimate rests on the compression and on how repetitive the reads are, and a low one ends the job. Not built. |
| **Start with all buckets, and drop the highest when memory is full** | Needs no estimate. Some traffic of the first pass is wasted. |

Each process drops buckets by itself, and after each round all agree on the lowest limit. The next pass asks for an eighth more
buckets than the last could keep. Buckets still come out in order, so `unitigs` needed no change. After a loss, what was filed is kept
only if no bucket has been dropped. Survivors that then lack room go on to a second pass, in which every round is sent again.

2 Gbases at k = 21 on 4 cores of a shared, loaded machine, one run each, with equal histograms:

| | Time | Memory |
|---|---|---|
| `--max-memory 256M`, 7 passes | 29.9 s | 792 MiB |
| `kmc -m2`, its smallest | 44.7 s | 1,935 MiB |

The check now stops a sixteenth short of the limit, and comes more often as the room shrinks.

## The method by k

With no more possible k-mers than a process has bases, up to k = 13, each process counts in one byte for each, and sends 256 to the owner when
it overflows. Otherwise the minimizer has half of k, or more if that leaves under 2,048 m-mers for a process.

On 32 cores of Zen 3 with nothing else running, medians of three in turn:

| k | Before | Now | KMC 3.2.1 |
|---|---|---|---|
| 4 | | 0.36 s, 0.7 GiB | 0.87 s, 0.9 GiB |
| 11 | 1.56 s, 9.9 GiB | 0.63 s, 0.8 GiB | 2.17 s, 2.6 GiB |
| 13 | | 1.00 s, 4.7 GiB | 4.83 s, 11.1 GiB |
| 14 | | 0.91 s, 4.2 GiB | 6.17 s, 5.6 GiB |
| 21 | 0.95 s, 3.3 GiB | 0.71 s, 3.0 GiB | 5.36 s, 5.2 GiB |

## Hot k-mers

A sender remembers 512 recent super-k-mers, and counts their repeats. Three spare bits let an item stand for a power of 4 of copies, so items are no
larger. Merging at the receiver would have saved the memory, but not that process's time. The filter's own cost was not measured apart.

## What is left

1. Every pass parses and scans all input: 27.8 of those 29.9 s. For many passes, or BAM, a spill would win.
2. A loss in a later pass starts again from the first.
3. The graph, and the map of `--updates`, must still fit.
4. There are at most 8,192 buckets in a process. One that outgrew the memory was [bug 928](bugs/928-large-buckets.md).
5. A control group was only simulated, through the files that report it.
