# Bug 86: `relay-kmer` ignored a folder that failed to sync

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** With `EIO` from the folder's `fsync`, the run exited with 0.

**Cause.** Every refusal was taken for a file system that can't sync folders.

**Fix.** Only the errors that mean that are ignored, and a folder that may not be read.

**Test.** `kmer.faults.Publishing`.

**Cost.** None.

**Attempt to break it.** Reading found nothing more.
