# Bug 930: a change of the same size to bytes that had been read went unnoticed

**Fixed.** An independent reading of `relay-kmer` suspected it, and a run showed it: the counts were those of the old content, with exit code 0, though a file that changes is promised to be an error.

Each read was checked against the digests, but nothing looked at a block after its last read. Now, just before the outputs are published, the processes share one more checked read
of any file whose times have moved. Refusing on the times alone would fail a run for a `touch` or a `chmod`.
A write through a shared mapping may move no time, and is still seen only if it comes before the last read. Reading every file again would close that, at the cost of a pass in every run.

The test is `test_a_write_to_bytes_that_have_been_read_is_an_error_too` in `tests/kmer/faults_test.py`.
