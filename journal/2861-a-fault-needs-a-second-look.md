# How does a reader tell a bad file from a refusal of the system's?

A bad file aborts the job, and a lack must cost only its process. htslib, libarchive and lz4 report both alike.
`tests/assembly/refusals_test.py` refuses each descriptor and each allocation in turn, for nine kinds of file. One small CRAM file was called damaged, or its reference wrong, in 8 of about 40 tries for descriptors and 39 of about 1,360 for allocations.
Plain FASTQ was called damaged twice, and BAM was called binary data once.

| Option | Result |
|---|---|
| Look at `errno` after a failed call | That was the rule, in three places. htslib tries other paths after a failure, and overwrites it |
| Look at `errno` after every call | A `malloc` that falls back from `brk` to `mmap` succeeds and leaves `ENOMEM`, so sound processes would be dropped. Not built |
| A fault counts only if a second look finds it too, and 16 descriptors are free | Chosen, in `confirm_fault`. It covers every library, and needs no list of calls |

`errno` is still read where a failure had a quiet fallback: a BAM file that is left in one slice, a reference that is not verified, a format that is not recognised. It also catches a large allocation that is refused every time.
Now no try blames a file or gives other reads. In up to 24 tries of a file the library crashes, which costs only that process.

**Cost.** A bad share is read twice before its error, and htslib's own line about a missing reference comes twice.

## Times at ten times the size

Two processes on busy cores, in seconds of processor time, with slices of 64 KiB.

| Input | `ReadSlices` | `relay-kmer count` |
|---|---|---|
| 500 and 5,000 files | 0.4, 1.7 | 0.5, 2.3 |
| FASTQ with lines of 1 and 10 MB | 0.2, 0.7 | 0.3, 1.2 |
| One wrapped record of 2 and 20 MB | 0.4, 2.6 | 0.3, 1.7 |
| 2 and 20 million blank lines | 0.6, 4.7 | 0.4, 2.0 |
| A header of 2 and 20 MB | 0.2, 0.3 | 0.2, 0.2 |
| 0.5 and 5 million records of one base | 0.4, 2.6 | 0.2, 0.6 |
| BAM with 50,000 and 500,000 references | 0.6, 5.1 | 0.3, 1.8 |
| A run of 0.2 and 2 million blanks | 1.6, over 47 | 0.1, over 50 |

The last is [mended](bugs/2864-readers-took-quadratic-time.md), as the second and third were just before. Ten kinds of Python's calls took 3 to 13 times as long at ten times the size, but for a broadcast of 10 MB of text, at 0.4 s against 0.013.

## A BAM file that is one slice

One with a header or reads of megabytes is still left whole, and the manual now says so. Its reads are right, and only one process reads it.
A guess that accepts a record beyond its window would cut it. That was not built, because the cuts are part of `fingerprint()`: a stored commit of such a file would then be refused as that of other reads.
