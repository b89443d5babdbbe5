# Bug 1361: a second `run_with_recovery` inside `except` was refused

**Found by** an attempt to break the fix of bug 1039.

**How it showed.** A script made a named `Checkpoints` in its attempt. When `run_with_recovery` gave up, it regrouped and called that again, and got "two Checkpoints have the name".

**Cause.** The traceback kept the first alive, and any end of a `run_with_recovery` counted as the end of its retries.

**Fix.** Only an end without a failure does. See [entry 1030](../1030-a-name-for-each-store.md).

**Test.** `python.test_folders`.
