# Bug 933: relay-kmer refused /dev/fd/0 on several processes

**Fixed.** An independent check of `relay-kmer` found it. Each process took the name for its own standard input, which only rank 0 gets.
`/dev/fd/0` and `/proc/self/fd/0` now mean what `-` does.

The test is `test_standard_input_is_shared_out` in `tests/kmer/inputs_test.py`.
