# Bug 43: With a pause limit, `relay-kmer` expelled its own processes

**How it showed.** Processes that were indexing a large gzipped file were named lost, with no fault.

**Cause.** Only `advance` in an open epoch shows Relay that a process is at work. Indexing, counting, sorting and
syncing are between epochs.

**Fix.** If any process has a pause limit, the team keeps an empty epoch open on a second conveyor, and `attend()`
advances it. Sorts and long loops attend, and syncs run on a thread meanwhile, for five pause limits at most. The time
that the library itself spends saving and syncing in a commit is not covered.

**Test.** `kmer.faults.PauseLimit`.

**Cost.** With a pause limit: one more conveyor. An `fsync` that never returns is named after six limits instead of one.
So is one that is merely that slow, since nothing but time tells the two apart.

**Still open.** A slow `fsync` in the commit of `--checkpoint` expels a healthy process. The way that serves the outputs
does not carry over: `State::commit` is one call that both syncs and drives conveyors, so the program can't run it on
another thread while this one advances the pulse. The library would have to show life while it syncs, which was not
tried. `known_bugs.43-slow_commit_is_a_pause` shows it.

**Attempt to break it.** Three large runs with a limit of 1 s lost nobody. An `fsync` that never returned held the job
for ever, which the bound of five limits mends. A slow sync in a checkpoint still expels.

**A further attempt to break it.** With an `fsync` that never returns, the others now expel that rank and publish.
