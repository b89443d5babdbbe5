# Bug 899: an Open MPI program without a launcher could not join

**Found by** an independent check of the clients.

**How it showed.** After `MPI_Init`, `join()` said that `PMIX_RANK` and `PMI_SIZE` were not a rank and a size.

**Cause.** A lone `MPI_Init` puts `PMIX_RANK=0` into its own environment.

**Fix.** A generic launcher's rank 0 with no size counts only if the process began with that variable.

**Cost.** None.

**Test.** `Launch.TheRankThatALoneMpiInitSetsShowsNoLauncher`.
