# Bug 7: A manifest listed a part that its owner had removed

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Rank 0 published the manifest and its host died. A slow process took the epoch for failed, and
removed its part.

**Cause.** A lead that is lost may have seen an epoch end that nobody else has.

**Fix.** A part that has been published is never removed by its own attempt.

**Test.** `kmer.faults.Publishing`.

**Cost.** A failure while publishing can leave parts that no manifest lists.

**Attempt to break it.** The 30 cases of bug 6, and 126 runs with random kills (about half in parts; spares, restarts,
pause limits), left no listed part missing and no wrong answer.
