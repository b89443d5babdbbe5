# Bug 26: An error that came just after a loss was forgotten

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A process was refused memory after another had died. It went on, and the counts were wrong.

**Cause.** An abort counts for nothing once a loss is settled. The process then regrouped with what it held: owners that
had not been renumbered, or a count of chunks that was ahead of the slabs.

**Fix.** `ErrorGuard` keeps the first error through all attempts, and each later one aborts with it before it touches
anything. `BucketStore` counts a chunk only once it has it. Refusing allocations in turn also showed that one in the
constructor of a `State` was reported as a destroyed conveyor; it is now made under the guard.

**Test.** `kmer.faults.ErrorsBehindLosses`. `kmer.faults.AllocationsIn*` refuse an allocation at each place in turn,
with and without a loss.

**Cost.** A job stops that might have finished, had the error been harmless.

**Attempt to break it.** A sweep of refused allocations in `--updates` gave an error or the right answer, and reading
found no way round the guard.
