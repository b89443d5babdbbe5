# Bug 305: A loop was refused after a rank had used helpers or `exec`

**Found by** someone attacking the try at [bug 300](300-loop-inside-a-step.md), which caused it. It was in no release.

**How it showed.** With no fault, all but the first job of a loop were refused if rank 0 used Python's `forkserver`, or started itself again.

**Cause.** The helpers, and the program before its `exec`, had loaded Relay and never joined. Each counted as a job that this rank had missed.

**Fix.** That try was undone. **Cost.** Bug 300 was open again, until a narrower fix.

**Test.** `launcher.test_loops_in_a_step`, `test_a_helper_of_a_helper_may_be_killed` and `test_a_rank_may_start_itself_again`.
