# Bug 1204: a joiner whose container differs only after the restore ends the job

**Found by** an attempt to break the fix of bug 1040.

**How it shows.** A host joins with another build, whose scratch map has narrower counters. All get `misuse`, and the commits in memory are gone.

**Cause.** `judge_misuse` blamed a host on probation only while it held nothing, which ended with its first restore.

**Fix.** It blames every host that the roster has on probation. That lasts until the first regroup after the job has made progress with it.

**An attempt to break it** had a joiner whose `all_reduce` differed. That was reported by `abort()`, which outlasts a loss, so the job still ended. It now fails only the generation. A first mend forgot every `misuse` that had been blamed on newcomers, which would have lost a program's own `abort()`.

**Not chosen.** To stop at the first commit would miss a container that is made in a later phase, as the second test has.

**Cost.** The job's own misuse in such a generation first has the hosts that joined named, and is told a regroup later. It also caused [bug 1501](1501-own-error-drops-a-joined-host.md).

**Left.** A host that has been through progress and another regroup is a member like any other, and nothing says whose build is the right one.

**Tests.** `launcher.test_catching_up`, the two with a scratch map that differs.
