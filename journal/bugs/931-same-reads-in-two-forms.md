# Bug 931: the same reads in two forms were counted twice

**Fixed.** A comparison of the manual's limits with the promises listed it: a file and its copy with CRLF doubled every count.

Files were compared by their text. They are now compared by their reads' names and bases (`digest_reads`), which covers line ends, wrapping, case, and FASTA, FASTQ, SAM or BAM.
The first fix read files in full only if their first 4 KiB agreed, and so missed a copy in another order, or as CRAM.

Now the count itself adds up each input's records, bases and the bases' codes. Only inputs that agree in all three are read again, by one process each, for a sum of their reads' digests.
Hashing every read during the count would need the records that span two shares to be put together. Records and bases alone agree for every pair of R1 and R2.

**Cost.** One addition for each base, two collectives in a run with several inputs, and the refusal comes after the count unless the bytes are equal.

Renamed reads, and inputs that only overlap, count as different: two samples of one amplicon may hold the same sequences.

The tests are `RepeatedInput` in `tests/kmer/meaning_test.py`, and `test_a_copy_as_cram_or_as_sorted_bam_is_refused` in `cram_test.py`.
