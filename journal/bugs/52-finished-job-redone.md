# Bug 52: A slow process did a finished job again

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Rank 0 died after the last epoch. One slow process regrouped alone, and replaced the result.

**Cause.** Within an epoch it asked the job whether it had failed, though the epoch may be done for all even so.

**Fix.** Within an epoch, only the conveyor tells of a failure.

**Test.** `kmer.faults.Publishing`.

**Cost.** None.

**Attempt to break it.** A kill after the last epoch left the whole result.
