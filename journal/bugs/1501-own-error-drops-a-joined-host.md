# Bug 1501: one process's own error had a healthy host named that had joined long before

**Found by** an independent check of the operator's tools. The fix of [bug 1204](1204-unfit-joiner-ends-the-job.md) had caused it.

**How it showed.** A host rejoined a job of two. Twenty commits later, a process of the other threw an exception in the middle of a phase. The ruling named it and the whole second host,
and the survivor, which regrouped by itself, had lost the commit. That happened in 6 of 6 runs.

**Cause.** Any misuse cost every host on probation, whoever had caused it and whatever that did to the commits.

**Fix.** Reports say whose misuse was its own deed: an abandoned epoch, or an abort. An old member's costs no newcomer, and a newcomer's costs only that process.
For a disagreement between processes, the judge of removals is asked. If it objects, the suspects [hand over and leave](1303-leave-trusts-untried-heirs.md), and are not named.

**Wrong guesses.** To count a deed only if it was the host's first alarm missed the exception, whose closed links are reported first.
To send hosts away while another had notice ended that one's trial of its heirs, and lost a job of the tests.

An attempt to break the fix had such a host exit with 0, since its program did. Its launcher now fails, as it does for one that is dropped.

**Cost.** The job's own mismatch still costs the hosts on probation before it is told.

**Tests.** In `launcher.test_catching_up`, the two about an own error, and `test_more_such_than_there_are_copies_hand_over_what_they_have_committed`.
