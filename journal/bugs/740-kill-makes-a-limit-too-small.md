# Bug 740: a kill could make a small --max-memory too small

**Fixed.** [A check of the passes](../verification/last-features.md) found it, in 3 runs of 117. After a regroup, the survivors stopped with "too little memory" at a limit that as many processes otherwise kept to.

Once the failed attempt had freed its large tables, glibc raised its threshold for `mmap`, and the next attempt's outgrown tables stayed resident in the heap.
`return_freed_memory()` fixes that threshold after a regroup.

The test is `test_survivors_take_no_more_memory_than_a_job_of_their_size` in `tests/kmer/skew_test.py`, which fails without that call.
