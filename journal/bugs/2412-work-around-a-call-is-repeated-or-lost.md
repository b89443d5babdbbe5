# Bug 2412: what a program does around a call is repeated or lost by a retry

**Found by** a review of the new call, and a model that tested this round's fixes to resumable phases.

**How it showed.** An update before a call that the retry skipped counted twice, in C++ and in Python. One after the call in a loop was dropped. In Python, a skipped call left its phase open, which was misuse at the end.

**Cause.** A retry runs all the code between its calls on the last commit, whichever phase that code was meant for.

**Fix.** A call that is skipped or was begun undoes what was done again. Survivors refuse a retry that lacks a change which the last attempt had made before the call. [Entry 2402](../2402-the-start-of-a-phase-is-kept.md) says what stays open.

**Test.** `state.halves.SeesTheStart`, `StartsAgain` and `python.test_slice_call`.
