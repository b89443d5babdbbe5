# Bug 1031: a drain left the job to newcomers that could not restore

**Found by** reading, and then by an independent check of the committed state.

**How it showed.** A waiting host had another build of the program, or did not see the directory. `relay drain` of all old hosts succeeded, and the job ended.

**Cause.** A newcomer takes its share inside `Job::join()`. Only a restore shows whether its program fits.

**Fix.** If only newcomers would stay, the leavers stay for one restore, and then hand over again. An unfit heir is dropped in it, and the drain is called off.
Their agent does not interrupt that restore, or a large one would use up all five tries.

**An attempt to break it** had an heir that fitted only the first of two stores, and a drain after the last commit. The leavers now stay until an heir has restored
the furthest store that their `run_with_recovery` had come to.

**Left.** SIGTERM and `leave()`: see bugs [1301](1301-sigterm-trusts-untried-heirs.md) and [1303](1303-leave-trusts-untried-heirs.md).

**Cost.** One more restore and regroup. If the program never restores again, the drain waits for its end.

**Test.** `launcher.test_catching_up`.
