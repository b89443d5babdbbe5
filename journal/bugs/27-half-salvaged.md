# Bug 27: a refused allocation in a salvage counted updates twice

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** After a loss, a survivor saved its part and ran out of memory before it had saved the receipts.

**Cause.** The salvage replaced the shards of the last commit one container at a time.

**Fix.** It saves both aside, and then swaps them in, which can't fail. The error is [told at the next
restore](01-unsaved-part.md).

**Test.** `sim.state.no_memory` and `sim.state.no_memory_and_a_loss`.

**Cost.** The salvage holds the old and the new shards a little longer.

**Attempt to break it.** The script and the sweeps of allocations were run again. In 36 runs with kills at random times,
no update counted twice.
