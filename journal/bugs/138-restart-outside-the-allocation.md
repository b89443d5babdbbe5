# Bug 138: a launcher could not come back from outside the scheduler's job

**Found by** someone attacking the fix of bug 14.

**How it showed.** A launcher of the Slurm recipe, started again with the same command from a login shell, was taken for
another job's. If it was node rank 0, it timed out and was not told why.

**Cause.** The fix of [bug 14](14-two-jobs-merge.md) took a missing `SLURM_JOB_ID` for a different one.

**Fix.** Where one side is of a running job, a missing id agrees with any. Node rank 0 takes the survivors' id. A
different id is still another job, and node rank 0's timeout says how the survivors differ.

**Test.** `launcher.test_two_jobs`: `test_node_0_comes_back_from_outside_the_schedulers_job` and the two after it.

**Cost.** A new job outside the scheduler, with the command, folder, secret and rendezvous of one that is still running
inside it, is taken for a restart.

**Attempt to break it.** Node ranks 0 and 1 both rejoined without the scheduler's id.
