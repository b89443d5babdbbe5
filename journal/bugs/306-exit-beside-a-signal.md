# Bug 306: A loop was refused after a sample that ended its ranks in different ways

**Found by** someone attacking the try at [bug 300](300-loop-inside-a-step.md), which caused it. It was in no release.

**How it showed.** Each rank had its own arguments. One sample ended some ranks by `exit()` and one by a signal, and all later jobs were refused.

**Cause.** Only the signal counted as a missed job, so that rank seemed to be ahead.

**Fix.** That try was undone. **Cost.** Bug 300 was open again, until a narrower fix.

**Test.** `launcher.test_loops_in_a_step`, `test_the_loop_goes_on_after_a_sample_that_ends_every_rank`.
