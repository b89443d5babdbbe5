# Bug 29: Wrapped FASTQ was counted twice, or refused

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Wrapped qualities that looked like the start of a record made the last reads count twice. Others made
a sound file an error.

**Cause.** A false candidate that lasted to the end of the file hid the true ones, so one share ran to the end while a
later one still began. A false candidate that fell into step with the records was taken at its own start.

**Fix.** The seam is the first place at which any candidate begins its fourth record. A later entry has fewer
candidates, so seams are in order, and a candidate that has fallen into step gives a true one. Qualities that imitate
three whole records in a row are still a clear error, and never a wrong count.

**Test.** `kmer.count.Sharing`.

**Cost.** None.

**Attempt to break it.** Of 1,434 sound files with hostile wrapped qualities, on 2 to 8 processes, none was miscounted.
One, with lines of one letter, was refused, as it was before the fix along with 27 more.
