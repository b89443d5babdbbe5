# Bug 1561: SAM of long reads without a header was refused, and not protected

**Fixed.** An independent check of `relay-kmer` found it. If the first CIGAR had about 1,000 characters or more, `samtools view long.bam | relay-kmer count -` was refused, and an output replaced such a file without `--force`.

**Cause.** SAM was recognised by htslib, which wants to see most columns within 1,024 bytes.

**Fix.** A first line that has SAM's columns up to the start of a CIGAR is SAM too, unless it starts as FASTA or FASTQ does. Input and protection share that rule.

**Test.** `test_nor_if_its_first_cigar_is_long_and_then_it_is_read_too` in `tests/kmer/inputs_test.py`.
