# Bug 915: a MemoryError that a script's own loop catches ends the job (open)

**Found by** an independent check of the clients, as what [bug 925](925-python-exit-ends-the-job.md) left.

**How it showed.** A script caught a `MemoryError` between `begin()` and `advance()`, dropped the conveyor and called Relay again.
The others got `misuse`. If it let the error pass, they finished.

**Cause.** None of Relay's code sees the error, so the script seems to have given up its epoch.

**Fix.** None was found that still reports an epoch which was given up.

**Cost.** None so far.

**Test.** `known_bugs.915-caught_memory_error_ends_the_job`, expected to fail.
