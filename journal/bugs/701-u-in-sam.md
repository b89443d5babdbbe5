# Bug 701: U in SAM was read as N

**Fixed.** RNA reads as SAM gave 45 of their 29,954 k-mers, and exit code 0. htslib packs each base in four bits, and the version at hand
has no code for U. So `relay-kmer` now reads each line of SAM itself, turns U into T among the bases, and then has htslib parse it.

A BAM or CRAM file that such an htslib made from RNA already holds N, which nothing can undo.

The test is `test_u_in_sam_counts_as_t` in `tests/kmer/inputs_test.py`.
