# Bug 1126: a long window of zstd gave "too little memory" in place of more passes

An independent check of the interfaces found it: a window of 128 MiB failed at `--max-memory 450M`. The buckets were given the room before the decoder had touched its window.

When a file is examined, the memory that its decoder maps is now measured, and later kept back from the buckets. Asking libzstd worked too, but libarchive has no such call for xz.

That covered only the first frame. To walk through all frames beforehand would touch every block of the file once more, and do nothing for xz, so it was not built.
A decoder now tells how much it has grown. It maps a window at once and fills it slowly, so its reader stops in time, and all begin the count again with fewer bytes for the buckets.
That can only happen in the first pass, before any result is written.

**Cost.** What was read is read again, once for each longer window that takes more than a thirty-second of the buckets' memory. The reader of xz looks at `/proc` twice for each 128 KiB of text.
By reading, a large reference of CRAM is still not allowed for.

The tests are `test_the_buckets_leave_room_for_a_long_window_of_zstd` and the next in `tests/kmer/skew_test.py`.
