# Bug 806: `leave()` just after a restore dropped its share of half a phase

**Found by** reading, in an independent check of the committed state.

**How it showed.** That share was done again. No answer was wrong.

**Cause.** Between a restore and `run_resumable`, only the container has that work, and only the end of the `State` saved it.

**Fix.** A leaver salvages it as the hand-over begins.

**Test.** `launcher.test_joining`.
