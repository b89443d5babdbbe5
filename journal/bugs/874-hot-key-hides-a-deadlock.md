# Bug 874: one hot key turned a reported deadlock into a silent hang

**Found by** an independent check of the core.

**How it showed.** One rank called `barrier()` before `finish()`, and the others after it. With even keys that is `misuse` after 7 s. With a hot key the job hung.

**Cause.** That rank had asked the others for help, so their conveyors stayed open in `finish()`. The search for deadlocks took an open conveyor for a wait for room, which a rank in a barrier does not hold up.

**Fix.** A container tells its conveyor that it wants to close, and the search goes by that.

**Test.** `Standstill.ABarrierBeforeAFinishOfOneThatHasHelpers`.
