# Bug 923: SAM in xz aborted every process

**Fixed.** An independent check of `relay-kmer` found it. htslib 1.16 recognises SAM inside xz, and then calls `abort()` when it is to read a line.
SAM in zstd or bzip2 was taken for bad FASTQ. Mapped reads without a header, and a blank last line, were called damaged.

Since [bug 922](922-sam-cut-in-tags.md), SAM is unpacked as FASTQ is, and recognised by its unpacked text. Its header is skipped, since no count depends on it.
The first fix also skipped reads named `@10` to `@99`, as a check of it found. A line of the header must now go on with a tag, or be a comment.

A sequence with `=` for the reference's bases is still refused, since the file lacks those bases. The message now says that.

The test is `test_sam_in_any_packing_and_as_tools_leave_it` in `tests/kmer/inputs_test.py`.
