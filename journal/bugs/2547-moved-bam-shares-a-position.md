# Bug 2547: threads shared one position in a BAM file that had moved

**Found by** a model that tested leads from the code.

**How it showed.** After a rename, 6% of the calls of `for_each_read` in four threads gave too few reads, or another slice's, without an error.

**Cause.** htslib got a `dup` of the held descriptor.

**Fix.** It gets the file opened anew through `/proc`. An `hFILE` of our own would need htslib's private header.

**Test.** `test_two_slices_of_bam_that_has_moved_can_be_read_at_once`.
