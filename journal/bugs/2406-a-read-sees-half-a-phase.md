# Bug 2406: a retry reads half a phase

**Found by** a model that tested leads from a reading of the code.

**How it showed.** A mean that was read before `run_resumable` gave 8,621,100 for 120,300 after one kill. A job that asked for just the committed rounds got part of the next. A plain phase counted slices twice once the `State` was destroyed.

**Cause.** A restore handed out the finished slices, and a guard watched only updates, for as long as the `State` lived.

**Fix.** A commit of slices [keeps the phase's start](../2402-the-start-of-a-phase-is-kept.md). Half a phase of an older commit is closed, by a mark in each part.

**Test.** `state.halves.SeesTheStart` and `NeverResumed`.
