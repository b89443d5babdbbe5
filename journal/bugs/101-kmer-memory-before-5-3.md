# Bug 101: before Linux 5.3, relay-kmer counted its neighbours' pools as its own

**Found by** someone who was not recorded.

**Cause.** `Pss_Shmem` is missing there, and every mapped pool was then counted in full. With the figure
hidden, 8 processes reported 151 MiB for 100, and `--max-memory` went by the same figure.

**Fix.** Without it, the shares of the pools are added up from `/proc/self/smaps`.

**Test.** `launcher.test_old_kernels`, which needs root for this.

**Cost.** None on later kernels.

**Attempt to break it.** It was read, and `test_old_kernels` passed. No other attack was made.
