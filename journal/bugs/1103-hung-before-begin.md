# Bug 1103: a rank that hung just before `begin()` held all launchers of a failed job

**Found by** an independent check of the fix of bug 135.

**How it showed.** The other ranks died within an epoch that this one never began. With a pause limit of 5 s, all launchers still waited after 70 s.

**Cause.** A rank between epochs was always spared, since it may be writing its results.

**Fix.** Each process counts the epochs that it begins, and its agent reports that count if it exits within one. A rank that has begun fewer
is not past its last, and is abandoned once the regroup is overdue.

**What is left.** If the others die before they begin that epoch, the run is the same as one in which they die after their last, and the rank is still spared.

**Cost.** `Report` has a field more.

**Test.** `launcher.test_endings.HungProcesses`.
