# A pipe becomes a file that one host has

## The problem

Everything rested on each process being able to read any input, at any place, any number of times. Users have pipes, BAM, zstd, and clusters
without a shared file system.

## Who reads what

Processes that see the very same files form a view. An input that all views have is shared by all, as before. Any other goes to one view that has
it. That needs no flag, since every name is still counted exactly once: a name that nobody has is an error, and so are copies that differ. What was
filed before a loss is kept only if the inputs are still grouped alike, because the rounds would otherwise cover other bytes.

## Pipes

| Option | |
|---|---|
| Count as the data comes | No disk, but one reader, no second pass, and no recovery. Not built. |
| **Copy it to a nameless file** | The host's other processes open it through `/proc`, so it is just a file of that view, and outlives rank 0. |

A replacement of rank 0 inherits the rest of the pipe, and would count only that. So only a process of generation 0 reads. The launcher gives standard
input only to rank 0, so on several nodes `-` is refused: nothing could tell that another node was fed too.

## Formats

htslib and libarchive both detect and decode, and their text goes through the one parser. The traps:

- libarchive ends in silence at unknown bytes after a whole stream, as in `cat a.zst b.fq`. We check that it has used the whole file.
- htslib asks a public server for CRAM's reference unless `REF_PATH` is set, so we set it.
- htslib has no public way to read through a callback, so its bytes are read a second time against the digests.
- Every process examines every input. For CRAM that would load a chromosome in each, so its records are left alone until it is read.

## An assembly is known by its N50

The default `--min-count` was refused if records averaged over 30,000 bases, and five empty records defeated that. Now it is refused if most bases are in
such records. Shares report the records at their ends, so the answer is the same on any number of processes.

## What is left

1. One process reads a BAM, CRAM or zstd file. 150 Mbases took 3.3 s from BAM and 2.8 s from zstd, against 0.7 s plain, on 4 shared and loaded cores.
   CRAM's containers, and BAM with an index, could be shared out.
2. Counting waits for the end of a pipe.
3. The same reads as BAM and as FASTQ, or with other line ends, are not seen as a repeat.
