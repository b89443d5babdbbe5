# Bug 931: the same reads in two forms were counted twice

**Fixed for the same reads in the same order.** A comparison of the manual's limits with the promises listed it: a file and its copy with CRLF doubled every count.

Files were compared by their text. They are now compared by their reads' names and bases (`digest_reads`), which covers line ends, wrapping, case, and FASTA, FASTQ, SAM or BAM.
As before, only files whose first 4 KiB agree are read in full for it. One process does that for each, now for plain files too.

**Still open:** a copy in another order, with other names, or as CRAM, whose first read needs a chromosome in every process. A digest that ignores order would have to hash every read of every run,
and for renamed reads no rule exists: two samples of one amplicon may hold the same sequences. `known_bugs.931-same_reads_in_another_order` shows it.

The test is `test_nor_does_another_way_to_write_the_same_reads` in `tests/kmer/meaning_test.py`.
