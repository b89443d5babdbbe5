# What stood between relay-kmer and eight times KMC

## The problem

The floor is 3 times the faster of KMC and FastK, with the histogram alone and with KFF, and the goal is 8. The input is 1 Gbase from
`bench/kmer/make-reads`. FastK (13b5f7e, linked with Debian's htslib) was the slower peer on 4 cores of a shared machine: 22.5 s at k = 31 against
KMC's 20.0, 25.4 s at k = 127, and 48 s from two gzipped files. It was not run on 32 cores, and HySortK and Cuttlefish were not tried.

## What each change gave

Those marked * are CPU times from profiles, or single runs, on 4 cores of a shared and loaded machine. The others are steps on 32 idle cores of Zen 3.

| Change | Before | After |
|---|---|---|
| The test for a base is a minimum. GCC had made five comparisons into a test of one bit, so the scanner's first loop was scalar.* | 1.27 s | under 0.3 s |
| Equal super-k-mers are counted first, on their lower strand, and a table's slots hold only numbers of entries. These two were not measured apart. | 0.22 s | 0.13 s |
| The same at k = 63 | 0.37 s | 0.25 s |
| 256 bits as four limbs, and no SLP vectorizer, whose loads from the stack stalled. Taking apart and counting at k = 127.* | 4.4 s | 2.2 s |
| ISA-L in place of zlib: indexing two gzipped files | 0.64 s | 0.31 s |
| That and all the above, with a file split between as few as two processes: the whole run from two gzipped files.* | 8.3 to 9.1 s | 3.5 to 3.8 s |
| Runs are sorted by keys of 64 bits, through a window without branches, in place of insertion.* | 2.9 s | 2.1 s |
| Rank 0 writes aligned blocks of up to 256 KiB, not 8 kB: counting with KFF at k = 127.* | 3.8 to 4.0 s | 2.9 to 3.0 s |
| List contraction in place of pointer jumping, on 48 Mbases of genomes.* | 1.0 s | 0.5 s |
| That, words as narrow as k allows, and minimizers of 64 k-mers at once: compacting | 0.54 s | 0.37 s |

The whole count at k = 31 went from 0.75 to 0.61 s, from gzip from 1.63 to 0.97 s, and `unitigs --min-count 3` from 1.74 to 1.36 s.

ISA-L does not stop at the ends of blocks, on which the proof of a guessed entry rested. Now the probe replaces what follows the guess with an empty last
block, which any decoder finds only if a block ends there. Without ISA-L, zlib does the same.

Contraction takes about twice the epochs of jumping. That was not measured on many hosts.

## Where it stands

[The manual](../docs/kmer.md#speed) has the times, of commit 2d8e3db6. As multiples of KMC's speed:

| k | Histogram | KFF | KFF with writes of 8 kB (e477a469) |
|---|---|---|---|
| 21 | 7.5 | 5.0 | 3.2 |
| 31 | 8.4 | 4.3 | 2.8 |
| 63 | 7.9 | 3.1 | 1.7 |
| 127 | 7.9 | **2.5** | 1.3 |

The worst run was the machine's first, with 1.40 s for the histogram at k = 21. From gzip, KMC to KFF took 8.3, 9.4 and 8.1 s at k = 31, 63 and 127, which is
3.3 to 5.2 times ours; the first and last are from the earlier series, and k = 21 was not run.

**KFF at k = 127 misses the floor.** The file has 2.3 GB, which the disk alone takes 1.2 s to write, and no count is known before 0.3 s.

## What is left

1. KFF is bound by one writer and its disk. Parts, or direct writes by the processes of rank 0's host, are the next step.
2. In `unitigs`, gluing is now the largest part (20%), and then the sorts of visits and pieces.
3. The figures are from before the program took up `relay::Collectives`, which is a second conveyor. Its cost on 32 cores was not measured.
