# Bug 1107: an inner `run_with_recovery` lets a job regroup for ever

**Found by** an independent check of the fix of bug 72.

**How it shows.** Each attempt first calls a helper with a `run_with_recovery` of its own, which succeeds, and then meets the same failure.
`max_regroups` never ends the job. A host whose links keep going deaf was never named either, but `DeafLinks` now excuses only three failures in a row.

**Cause.** A phase that returns `done` is progress, as `RecoveryOptions` says, even if it was done before.

**Why it was first left.** In every generation these two make the same calls. Only their own variables differ:

| The right program | The one that never ends |
|---|---|
| Its outer phase takes the next sample that has no result file, counts it in an inner phase, and has a barrier. Over weeks, more than `max_regroups` losses strike at barriers. | Its outer phase repeats one inner phase, and then has an epoch that always fails. |

If an inner phase were no progress, or none for the outer limit, the first would lose its job. To count it only when a generation finishes more inner phases than
the last would do so too, since the first skips what it has done.

**Both were run,** as one script with a variable that says whether the inner phase got anything done, a limit of 2, and a kill in each generation. The first finished after four regroups,
and the second was still going. With plain epochs in place of the inner call, which is what any rule that ends the second would make of them, both gave up.

**Fix.** An inner call counts as progress only if it has itself outlived a loss. A job that regroups for ever is worse than one that ends and says so. The right program must raise `max_regroups`, or commit.

**Test.** `python.test_recovery`, `InnerCalls`.
