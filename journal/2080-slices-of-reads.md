# How can reads be cut into slices that don't depend on the job's size?

## The problem

`run_resumable` needs slices that are the same in any job. Only `relay-kmer` could read real files, and it cut gzip into one range for each process,
so its `--resume` took plain files only. A user's pipeline had no reader at all, and no number for a read.

## The decision

Everything that needs no job moved to `libs/reads/`: the decoders, the parsers, seams, and the surveys of gzip and BAM. It sees the job only through
an `Attendant`. `relay-kmer` keeps its policy: pipes, files that only some hosts have, and repeated input. `ReadSlices` adds an index, which follows from the bytes alone.

| Option | Verdict |
|---|---|
| Publish `relay-kmer`'s `Reads` whole | Its rounds depend on the job's size, it gives blocks of letters and not reads, and it needs the program's settings and memory guard |
| Name a read by its slice and its place there | No pass before the first stage, but the name would change with `slice_bytes` and the packing, and need 64 bits |
| **Count each slice's records in `open()`** | Chosen. It took 0.13 to 0.3 s for 213 MB of FASTA on three busy cores. It also finds bad records and bad checksums before anything is committed |
| Enter gzip without a window, and decode until no unknown byte is left | FASTQ's headers copy from each other for ever, so that need not end |
| Keep each window with the process that surveyed it | A slice must be readable by any process, after any loss |
| **Every process holds all windows, and there are at most 2,048** | Chosen. It is 64 MiB at most |

The index outlives an attempt, and a newcomer is told it. The newcomer compares only sizes and ends, since reading all would hold up the job.
Any other difference shows in a block's digest when it is read, and then aborts the job, where `relay-kmer` would drop that copy.

`may_lack_end_block` is off for `relay-kmer`'s reason: without the end block, nothing shows that a file was cut between two blocks.

## What was checked

Of 33 variants of a real FASTQ and a real FASTA file, as editors and other systems save them, 27 gave the same reads. Two were empty and gave none.
Four were refused with their cause: lone carriage returns twice, a zero byte, and colour codes.

## What is left

- One gzipped input has 2,048 slices at most, which is too few for 4,096 processes. Many files raise that.
- A file in zstd, xz, SAM or CRAM is one slice. Gzip is inflated three times in `open()`.
- Names, qualities and pairs are not given.
