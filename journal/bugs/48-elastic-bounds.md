# Bug 48: elastic conveyors whose bounds differed overran the heap, or hung

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With bounds of 1,100,000 and 2,000,000 bytes, an item beyond the smaller was copied over the heap. With 1,000 and 2,000,000, the job hung.

**Cause.** Nothing compared the bounds. A hall was lent for any item that fitted the halls, and only some processes made the second conveyor.

**Fix.** Where items may have to ask for room, the bound and `assembly_bytes` are in the label, so the epoch fails as `misuse` before
an item moves. Assembly checks each item against the bound too. Small bounds that differ still work until an item is beyond
its target's, and the reason for that is now `misuse`, not `aborted`.

**Tests.** `c.relay.large_bounds_that_differ_are_misuse`, and the unit test `Assembly.RejectsAnItemBeyondTheBoundEvenIfAHallCouldHoldIt`.

**Cost.** Such conveyors have another label than in older builds.

**Attempt to break it.** Large bounds that differ by one byte fail as they should. But `convey.h` rounded a small bound up to 256 bytes, and so delivered 200 bytes to
a process whose bound was 100, with `done`. It no longer rounds an elastic bound, at the cost of connecting again whenever `convey_begin` asks for more than before and than the bound
(`c.convey.an_item_beyond_a_small_bound_is_misuse`). The outside check found that equal bounds with different `assembly_bytes` hung too. The label had
mended that already, and `c.relay.assembly_sizes_that_differ_are_misuse` guards it.
