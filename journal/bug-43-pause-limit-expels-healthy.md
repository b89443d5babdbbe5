# Bug 43: With a pause limit, `relay-kmer` expelled its own processes

**How it showed.** Processes that were indexing a large gzipped file were named lost, with no fault.

**Cause.** Only `advance` in an open epoch shows Relay that a process is at work. Indexing, counting, sorting and
syncing are between epochs.

**Fix.** If any process has a pause limit, the team keeps an empty epoch open on a second conveyor, and `attend()`
advances it. Sorts and long loops attend, and syncs run on a thread meanwhile. The time that the library itself spends
saving and syncing in a commit is not covered.

**Test.** `kmer.faults.PauseLimit`.

**Cost.** With a pause limit: one more conveyor, and an `fsync` that never returns no longer counts as a pause.
