# Bug 1204: a joiner whose container differs only after the restore ends the job

**Found by** an attempt to break the fix of bug 1040.

**How it shows.** A host joins with another build, whose scratch map has narrower counters. All get `misuse`, and the commits in memory are gone.

**Cause.** `judge_misuse` blames a host on probation only while it holds nothing, which ends with its first restore.

**Not tried.** To blame it until the job has made progress with it.

**Test.** `known_bugs.1204-unfit_joiner_ends_the_job`.
