# Bug 870: from 64 nodes on, a slow rank overflowed a cap that was large enough

**Found by** an independent check of the sizes at which Relay changes its ways.

**How it showed.** A handler made one update of 24 bytes for each item, under a cap of 192. When an owner computed for 5 s, the phase failed with `overflow`.

**Cause.** That one update could send a bundle of 32 earlier keys, which takes 208 bytes of overflow memory.

**Fix.** A handler only offers the bundle. If that is refused, it stays in its bin, and the new key goes alone.

**Test.** `SlowRanks.AHandlersCountsNeedNoRoomForABundleUnderACap`.
