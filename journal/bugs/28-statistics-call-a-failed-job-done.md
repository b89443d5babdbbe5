# Bug 28: the statistics said "done" for an aborted job

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** The outcome was taken from the verdict, which comes a moment after the alarm. A process that aborts
and returns has left by then. The writer also settled the outcome before it collected the accounts.

**Fix.** With `RELAY_STATS`, a process that leaves a halted generation waits for the verdict, for a bounded
time, and counts it as failed either way. The writer takes a failure from any account, even a second one, and
refuses one that comes too late, so that its sender writes the file again.

**Test.** `launcher.test_endings`, `Statistics`. The account that comes too late has no test of its own.

**Cost.** With statistics on, leaving a job that is just failing takes about 0.3 s longer, or 5 s and more
beside a paused agent.

**Attempt to break it.** Aborts within and after an epoch were "failed" each time, and 75 ordinary jobs were
"done". But the fix called a finished job failed, in 25 runs of 30, if a rank ended with `exit(0)`. Now a process that
began to leave with its work finished overlooks a later verdict that only says that some process exited, and
the writer overlooks that in others' accounts. `Statistics` has a test. What is left is bug 134.

A second attempt found that a rank's `exit(0)` still made 9 to 16% of finished jobs `failed`. That is mended (`test_so_it_is_if_the_writer_has_heard_of_that_exit`); bug 134 has the price.
