# Bug 30: Damage in a split gzipped file was kept across a loss

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** One host read a flipped bit and was then lost. The run gave wrong counts with exit 0.

**Cause.** The checksum was compared after counting, and the round was kept before that.

**Fix.** It is compared before the round is kept, and all wait for the result. Copies that differ are now also found
before any reading (bug 16).

**Test.** `kmer.faults.ChangingInput`. One host's misreading is now caught earlier, by the digests of bug 16. So a second case has
the damage in the file itself, where only the checksum shows it, and demands the error before the loss.

**Cost.** One more barrier if a file is split.

**Attempt to break it.** Random kills with a split gzipped file gave the right answer.
