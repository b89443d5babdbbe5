# Bug 723: RNA in BAM or CRAM gave nearly no k-mers

**Fixed, by a refusal.** `samtools view` 1.16 stores each U as N. `relay-kmer count` found 4 k-mers in 100 such reads, and exited with 0.

Reading N as T would be a guess, since true Ns look the same. So alignments whose first million bases have A, C, G and N but no T are refused.
The process that reads a file's start looks first, and usually finds a T in the first record.

The test is `test_rna_whose_u_was_stored_as_n_is_refused` in `tests/kmer/inputs_test.py`.
