# Bug 922: SAM that was cut within its tags passed for whole

**Fixed.** An independent check of `relay-kmer` found it: 68 of 100 random cuts of long reads gave too low counts and exit code 0.

`hts_getline` returns a last line that lacks its newline like any other, and most shortened tags are valid. Now `LineReader` cuts the lines, a line without an end
is refused, and htslib only parses them. A line that holds a zero byte is refused too, since the parser would stop there and miss the records under the hole.
A whole file whose last newline was removed is refused as well, and the message says what to do.

A second check found that `hts_getline` also drops the error of a damaged BGZF block, and goes on with the next. The same change mends that: `test_a_damaged_block_of_sam_is_not_skipped`.

The test is `test_sam_that_ends_within_a_line_is_refused` in `tests/kmer/inputs_test.py`.
