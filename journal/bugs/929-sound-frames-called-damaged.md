# Bug 929: sound zstd and lz4 files were called damaged

**Fixed.** An independent check of `relay-kmer` found three kinds: lz4 with an empty frame, as `cat` of an empty lane gives; lz4 that starts with a skippable frame; and `zstd --long=28` or above.

libarchive 3.6.2 takes an empty lz4 frame for the end, takes a skippable frame for zstd's, and has no option for the window of its zstd reader.
Opening a new reader after an early end would have mended only the first. Now libzstd and liblz4 decode these two formats frame by frame (`input/frames.cpp`), and libarchive keeps xz and bzip2.

The build needs their headers. A long window takes up to 2 GiB in the process that reads the file, which more passes can't lower.

The test is `test_empty_and_skippable_frames_and_long_windows` in `tests/kmer/inputs_test.py`.
