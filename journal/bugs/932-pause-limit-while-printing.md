# Bug 932: a pause limit named a process that was printing

**Fixed.** An independent check of `relay-kmer` found it. `--dump -` into a slow reader failed the run after five pause limits, though the output never stood still.

All of the printing was one call of `Team::attend_during`, which gives a silent disk that long. Its clock now starts again with each 64 KiB that is printed.
A sync shows no progress, so it keeps the bound.

The test is `test_printing_for_longer_than_a_disk_may_be_silent` in `tests/kmer/faults_test.py`.
