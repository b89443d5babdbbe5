# Bug 262: zeros that began in a header hid the reads that they covered

**Found by** someone who was not recorded.

**How it showed.** A plain file with a stretch of zeros, as a crash or a broken download leaves, was counted with exit code 0. In FASTA the zeros
had to begin in a header, and in FASTQ also to end in one.

**Cause.** Only sequences were checked, and a header may be of any length.

**Fix.** A zero byte in a header, or in a `+` line, is an error.

**Test.** `kmer.errors.BadInput`.

**Cost.** A `memchr` for each such line.

**Attempt to break it.** Zeros from a header over a third of a file were refused by 1, 4 and 7 processes, as were zeros from the start of a line, at the end of
FASTA, or from qualities into later lines. Headers with control characters and UTF-8 passed. Nothing was found.
