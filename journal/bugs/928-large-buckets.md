# Bug 928: one large bucket ran relay-kmer out of memory, however many passes it made

**Fixed.** An independent check of `relay-kmer` found it in three forms: barcodes between constant flanks, reads with tails of G or a short repeat, and CRAM that
holds hundreds of bases in a byte. Each stopped with "too little memory" at 2 to 6 times the stated need, on any number of processes.

Passes divide only whole buckets, and a bucket was counted in one table. Millions of distinct k-mers can share a minimizer, and the number of buckets came from the file's size.

| What can outgrow the memory | Now |
|---|---|
| A bucket's table | The tables have an eighth of the buckets' memory, and in a single pass all that those leave. A table that fills drops half of its range of hashes, and later sweeps count the rest. |
| A bucket's items | A bucket that takes over half of the memory after squeezing is turned away. Further passes file its k-mers one by one, by their own hashes, over all processes. `unitigs` sends those that it keeps back to their minimizer's bucket. |
| Every bucket, if they are too few | There are at least 256 in a process. |

Sweeps alone can't help items that don't fit. Filing one by one alone would multiply the traffic by ten for any input that is large for its memory.
Reading the number of bases from CRAM's headers would help no other packing.

Each sweep takes the whole bucket apart again, so its cost grows with the square of the bucket's size, up to where the bucket is turned away. Other buckets pay one comparison for each 512 k-mers.
A loss after a bucket was turned away starts again from the first pass, as any in a later pass does.

The tests are in `tests/kmer/skew_test.py`.

Near the least memory, filing one by one can take very many passes. 400,000 barcodes between flanks of 70 bases, on 2 processes of 52 MiB, took 5 at k = 31, 55 at k = 63 and 235 at k = 65. All gave the right counts.
