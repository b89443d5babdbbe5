# Bug 2555: a host that joined did not take the job's waits

**Found by** a model that tested the operator's tools.

**How it showed.** With `RELAY_NOTICE_WAIT_S=1` in the job, a joiner waited 15 s to hand over.

**Cause.** The list of settings lacked it, `RELAY_COMMIT_INTERVAL_S` and `RELAY_REPLACEMENT_WAIT_S`.

**Fix.** A joiner takes them unless it has its own, since hosts may rightly differ in them.

**Test.** `launcher.test_late_settings`.
