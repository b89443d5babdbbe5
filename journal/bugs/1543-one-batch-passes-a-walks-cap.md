# Bug 1543: one batch passed the small cap of a walked container

**Found by** an independent check of the fix of [bug 249](249-pause-fills-overflow-memory.md).

**How it showed.** A walk waited for a paused process while others updated its part. Under a cap of 16 KiB the phase failed with `overflow` in 9 of 9 runs, and under 32 KiB in 4 of 8.

**Cause.** The stop is looked at between two batches of arrivals, and one batch could be larger than what was free.

**Fix.** While its part is walked under a cap, a container pulls at most half of what is free, but at least one update, or one bundle of 32 keys.

**Cost.** One test for each batch.

**Test.** `OverflowStop.AlsoUnderACapThatIsSmallerThanABatch`, and `Bundling.AWalkUnderASmallCapWaitsForAPausedTarget`.
