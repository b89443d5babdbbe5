# Bug 178: a restart with another value of a variable is taken for the next job

**Mended** since this was written, by [the rule for names](../90-a-name-starts-one-job.md).

**Found by** someone who was not recorded.

The fix of [bug 14](14-two-jobs-merge.md) brought this in. It stays, since the old bug mixed two jobs' items with exit code 0.

**How it shows.** A job has no name. The shell that started one of its launchers starts it again with `ATTEMPT=2`, or with a new scratch folder in a variable.
The launcher names the variable, and waits for its own job. Retry loops that count so can also keep the next job from starting, once one host is a try ahead.

**Given up.** `ATTEMPT=2` is, byte for byte, what `SAMPLE=2` is, and one must rejoin while the other must not. That the other hosts still run the old job does not tell: they do so in a loop too, when one host's launcher was killed. Only the user knows which it is, so a job with a `RELAY_JOB_NAME` is never refused for this.
A job that is already running takes the launcher back from a new login, or under `setsid`. The message says both.

**Test.** `known_bugs.178-restart_with_a_counter` shows it.
