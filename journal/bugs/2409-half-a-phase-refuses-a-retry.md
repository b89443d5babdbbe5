# Bug 2409: a step that changes nothing at a phase's start ends the retry

**Found by** a model that tested committed state.

**How it showed.** Zeroing a total, or `sets.finish()` after the restore, was misuse after one kill.

**Cause.** The retry made the step on half a phase, which it did change.

**Fix.** The commit [keeps the phase's start](../2402-the-start-of-a-phase-is-kept.md). To flatten disjoint sets no longer counts as a change.

**Test.** `state.halves.SeesTheStart`.
