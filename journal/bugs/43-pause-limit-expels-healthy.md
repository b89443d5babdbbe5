# Bug 43: With a pause limit, `relay-kmer` expelled its own processes

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Processes that were indexing a large gzipped file were named lost, with no fault.

**Cause.** Only `advance` in an open epoch shows Relay that a process is at work. Indexing, counting, sorting and
syncing are between epochs.

**Fix.** If any process has a pause limit, the team keeps an empty epoch open on a second conveyor, and `attend()`
advances it. Sorts and long loops attend, and syncs run on a thread meanwhile, for five pause limits at most.

A commit or a restore is one call that both syncs and drives conveyors, so the program can't do that for it. If the
process has a pause limit, the library gives the signs itself, from a thread (`job/signs_of_life.cpp`), for five limits
after the caller's last own one. A process that is stopped gives none, and is named on time. Since nobody seems to be
waited for meanwhile, the thread logs a long wait.

**Test.** `kmer.faults.PauseLimit`.

**Cost.** With a pause limit: one more conveyor, and a thread during each commit and restore. An `fsync` that never returns is named after six limits instead of one.
So is one that is merely that slow, since nothing but time tells the two apart.

**Attempt to break it.** Three large runs with a limit of 1 s lost nobody. An `fsync` that never returned held the job
for ever, which the bound of five limits mends. A slow sync in a checkpoint still expelled, which the
library's thread mends.

**A further attempt to break it.** With an `fsync` that never returns, the others now expel that rank and publish.

**A further attempt to break it.** A sync of 3.5 s under a limit of 1.5 s, at each of 21 places in first runs and restores,
named nobody. Nor did 19 syncs of 1.2 s in one run.
