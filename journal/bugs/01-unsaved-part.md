# Bug 1: a restore was done without one process's part

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A process ran out of memory while it saved. The next restore was `done` with its part empty, and then
replaced the good commit on disk.

**Cause.** A commit entered the store with empty shards, which were filled later. And an abort that came after the
verdict on a loss was ignored.

**Fix.** A commit enters the store only when all its own shards are saved. An error is kept in the `Checkpoints` until
the job has been told of an abort, and the next restore raises it again.

**Test.** `sim.state.no_memory*` refuse each allocation of restore, commit and salvage in turn, with and without a loss
that outruns the error. Before the fix, 448 and 3,694 of the 4,170 runs in memory broke a promise.

**Cost.** An error that a loss used to hide now ends the job, as it does without the loss.

**Attempt to break it.** The script and the sweeps of allocations were run again, and every path by which a commit
enters the store was read. It held.
