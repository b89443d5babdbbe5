# Bug 2714: with `--max-regroups 0`, no host was admitted

**Found by** a model that tested as an operator.

**How it showed.** A host that joined waited until the job had ended.

**Cause.** A commit was followed by a regroup for newcomers only while retries were left, although such a regroup is not counted as one.

**Fix.** It is enough that the program is in `run_with_recovery`.

**Test.** `launcher.test_joining_without_retries`. **Cost:** none.
