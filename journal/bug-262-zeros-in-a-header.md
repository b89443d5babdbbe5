# Bug 262: zeros that began in a header hid the reads that they covered

**How it showed.** A plain file with a stretch of zeros, as a crash or a broken download leaves, was counted with exit code 0. In FASTA the zeros
had to begin in a header, and in FASTQ also to end in one.

**Cause.** Only sequences were checked, and a header may be of any length.

**Fix.** A zero byte in a header, or in a `+` line, is an error.

**Test.** `kmer.errors.BadInput`.

**Cost.** A `memchr` for each such line.
