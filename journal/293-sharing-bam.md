# All processes read one BAM file

## The problem

One process read each BAM file, so the manual's own pipeline was the one case in which KMC won: 13.0 s for 1 Gbase on 32 threads of Zen 3, against 8.2 s.
KMC reads neither zstd nor CRAM, so this was the worst gap.

## The options

| Option | |
|---|---|
| htslib's threads | They only inflate. One process would still parse and scan, and one host. |
| The index | Unaligned BAM has none, and it leaves out unmapped reads. |
| Take each block to begin with a record | True of htslib's short reads, but not of Picard's files or of long reads. |
| **Guess a record, and prove it by arriving there** | Inflates twice. It is [gzip's method](31-sharing-gzip.md), and shares its plan and its fallback. |

A guess is three plausible records in a row. A wrong one costs only time: a test fills tags with records, and one process then reads the file.

## What it gained

| 1 Gbase, k = 31 | Before | After |
|---|---|---|
| 32 threads of Zen 3, on a busy host | 13.03 s | 1.30, 1.58, 1.27 s |
| 3 cores of a shared Intel machine, with equal histograms | 13.7 s | 6.1 s, of which 1.5 for the proof |

## What is left

1. CRAM could be shared by containers, and zstd by frames where it has several. SAM is text, and could be cut at lines.
2. The reading pass checks its arrival again, so it could be the proof, if a wrong guess started the count again.
3. One failed guess, as with records of several megabytes, makes every split file of the run whole again.
