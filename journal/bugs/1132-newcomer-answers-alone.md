# Bug 1132: a newcomer to relay-kmer published the counts of its old files

**Fixed.** An independent check found it. If all older processes died between its admission and the first comparison, nobody could tell it what the input had been, and it went on alone.

An attempt now needs a process that was there from the start, or has had the input's digests from one. Otherwise the run fails, even if the newcomer's files were right. A drain waits until such a process stays.

The test is `test_nor_if_all_that_could_tell_it_are_lost_first` in `tests/kmer/faults_test.py`.
