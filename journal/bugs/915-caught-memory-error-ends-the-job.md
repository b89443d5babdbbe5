# Bug 915: a MemoryError that a script's own loop caught ended the job

**Found by** an independent check of the clients, as what [bug 925](925-python-exit-ends-the-job.md) left.

**How it showed.** A script caught a `MemoryError` between `begin()` and `advance()`, dropped the conveyor and called Relay again.
The others got `misuse`. If it let the error pass, they finished. A stream and a phase of `add` did the same.

**Cause.** None of Relay's code sees the error, so the script seems to have given up its epoch by mistake.

**Fix.** The two can't be told apart, so `Abandonment::settle` chooses what keeps the commits. If the job can regroup, and no exception has left the epoch, the process leaves and its call raises `MisuseError`.
A job that can't regroup has nothing to keep, and fails as `misuse`. A look at `sys.exc_info()` was weighed, but is blind once the `except` block has ended, as it has when a function's locals go.

**Cost.** In a job that can recover, a script that breaks off an epoch by mistake is told so itself, while the others are told that it was lost. The epoch fails either way.

**Test.** `test_nor_does_a_trouble_that_only_the_script_has_seen` in `tests/python/troubles_test.py`.

A check of the fix found that a `ValueError` which passed through `run_with_recovery` counted as unseen, so the job went on. That is `misuse` again.
