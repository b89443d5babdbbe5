# Bug 1040: a host that joined with other containers ended the job

**Found by** an attempt to break the fix of bug 1031.

**How it showed.** Its copy of the program had narrower counters. All got `misuse`, and the commits in memory were gone.

**Cause.** Containers are made before the restore that drops an unfit newcomer, and either end of a link may be the one that finds the difference.

**Fix.** The ruling turns misuse into the loss of the hosts on probation that hold nothing, if there are any. The job's own misuse comes again without them, and a call of `abort()` is carried over.

**Cost.** Sound hosts that joined at the same time are dropped too, and true misuse after a join is told a regroup later.

**Test.** `launcher.test_catching_up`.
