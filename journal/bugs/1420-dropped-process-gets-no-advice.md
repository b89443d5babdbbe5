# Bug 1420: a process that was dropped for a shortage did not say what to do

**Found by** `hostile.Descriptors.test_during_regroups`, which failed once in CI.

**How it showed.** All ranks said "ran out of descriptors", and none said what was refused, or to raise `ulimit -n`.

**Cause.** A shortage has a short cause, for the loss, and a full message, for an abort. If the control thread met it, no exception carried the full message to the program either, so it was shown nowhere.
The test met that only when the limit sufficed for the first generation and not for a later one.

**Fix.** The generation keeps the message. The process adds it to its own `excluded`, and to its refused regroup.

**Test.** `hostile.Descriptors.test_after_a_regroup` lowers the limit after the first regroup. It failed in 3 of 3 runs without the fix.
