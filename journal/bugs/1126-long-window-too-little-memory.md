# Bug 1126: a long window of zstd gave "too little memory" in place of more passes

**Fixed for the first frame.** An independent check of the interfaces found it: a window of 128 MiB failed at `--max-memory 450M`. The buckets were given the room before the decoder had touched its window.

When a file is examined, the memory that its decoder maps is now measured, and later kept back from the buckets. Asking libzstd worked too, but libarchive has no such call for xz.
Only a file's start is looked at, so a larger window in a later frame still ends the run with that message, as `known_bugs.1126-long_window_in_a_later_frame` shows.
By reading, so can a large reference of CRAM. No fix for those was tried.

The test is `test_the_buckets_leave_room_for_a_long_window_of_zstd` in `tests/kmer/skew_test.py`.
