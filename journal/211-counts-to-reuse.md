# KFF is written as sorted runs, and only the sorted dump is sorted across processes

## The problem

The only counts were unsorted text. `kmc_tools` wants KFF, and `join` or a checksum wants one order. Counts come out by minimizer,
and perhaps in several passes, so neither may assume that all fit the memory.

## KFF

`kmc_tools` merges sorted sections, as KMC writes one for each bin. So each process sorts a run and sends it to rank 0 as a section,
while the counting goes on. A sort across processes would make the bytes the same in every run, but sorts twice and writes only at the end.
Runs start at 131,072 k-mers and grow to a sixteenth of what was sent, which keeps the sections few.

**What failed.** Nearly all counts fit one byte, so the first version gave the others sections of their own: 624 MB for 69 million 31-mers, against 12 bytes each now.
The format allows that, and `kmc_tools dump -s` gave the right number of lines for it. But with other data its merge gave wrong k-mers and counts, with exit
code 0. Only comparing every line with Jellyfish's showed it. Now all counts have 4 bytes, or what `--max-count` needs. A count that does not fit
stops the run, which was tried with 4.4 billion copies of poly-A.

`kmc_tools transform X.kff histogram` of 3.2.1 crashes on KMC's own files too: it takes the k-mer's width for the count's.

## The sorted dump

Runs always go to a temporary file, so that there is one path, and the page cache serves if there is room. A sample by hash cuts the k-mers into
pieces, and waves send each rank one piece. For 16 million 31-mers on 4 shared cores, one run each, that took 2.08 s against 1.92 s unsorted.
It is an option since it needs room in `TMPDIR`, and can't be written in parts.

`--forward` changes only which strand names a k-mer. The minimizer stays that of both strands.

## What is left

1. KFF and the sorted dump in parts, for jobs that one writer can't serve.
2. Each wave reads from every run, so the number of reads grows with the square of a process's k-mers. At billions for a process, merge runs first.
