# Bug 1500: trials of heirs used up SIGTERM's five tries

**Found by** an attempt to break the fix of [bug 1301](1301-sigterm-trusts-untried-heirs.md), which had caused it.

**How it showed.** Both hosts of a job got SIGTERM while 26 fit hosts waited. The job grew to 3, 6, 12, 24 and 28 hosts, and the leavers exited with 143, in 4 of 4 runs. Five unfit heirs ahead of a fit one lost the job.

**Cause.** Every hand-over that was not done counted as failed, even one that only waited for new hosts to restore.

**Fix.** A try counts only if each of its hosts on probation was in an earlier try. So every launch rank gets one free try, and no host can cause a loop.
To leave out the trials that end in a restore would not have helped a fit heir behind unfit ones, and would never end with an heir that dies after each restore.

**Tests.** `test_heirs_that_fit_use_up_no_tries` and `test_however_many_unfit_ones_come_before_it` in `launcher.test_catching_up`.
