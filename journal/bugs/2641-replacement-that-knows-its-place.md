# Bug 2641: a replacement that finds its own place is turned away

**Found by** a model that tested the last mends.

**How it shows.** A replacement is turned away if it skips a first `run_with_recovery`. The job goes on without it.
The answer is right, but the job shrinks with each loss. 54538ec7 admitted it.

**Cause.** Nobody was admitted during a later call than the first, since a newcomer was taken to begin with that.

**Fix.** It is admitted, and [its place is checked](../2701-a-newcomers-place.md) at its first conveyor.

**Test.** `python.test_recovery`, `test_one_that_skips_to_the_jobs_call_takes_part`. **Cost:** a program that does not skip pays one more regroup in each call that has a loss.
