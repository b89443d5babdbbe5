# Bug 89: Gzip with zeros after it was refused as damaged

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** `gzip` reads such a file, and `relay-kmer` did not.

**Cause.** The zeros were taken for the header of another member.

**Fix.** Zeros up to the end of the file are skipped. Zeros with more after them are still damage.

**Test.** `kmer.count.Formats`, `kmer.errors.BadInput`.

**Cost.** None.

**Attempt to break it.** Up to 900 KB of zeros after gzip or BGZF were read right on 2 to 8 processes. Holes, and cuts
filled with zeros, were refused.
