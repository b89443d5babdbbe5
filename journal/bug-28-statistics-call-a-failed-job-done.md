# Bug 28: the statistics said "done" for an aborted job

**Cause.** The outcome was taken from the verdict, which comes a moment after the alarm. A process that aborts
and returns has left by then. The writer also settled the outcome before it collected the accounts.

**Fix.** With `RELAY_STATS`, a process that leaves a halted generation waits for the verdict, for a bounded
time, and counts it as failed either way. The writer takes a failure from any account, even a second one, and
refuses one that comes too late, so that its sender writes the file again.

**Test.** `launcher.test_endings`, `Statistics`. The account that comes too late has no test of its own.

**Cost.** With statistics on, leaving a job that is just failing takes about 0.3 s longer, or 5 s and more
beside a paused agent.
