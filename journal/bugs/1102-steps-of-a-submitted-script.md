# Bug 1102: `srun` started no job in a batch script that a rank had submitted

**Found by** an independent check of the fix of bug 1095.

**How it showed.** If the rank was MPI's, "two launchers disagree". If it was one of `relay run`, "its launcher has gone", even without `srun`.

**Cause.** The submitter's variables were dropped only in the script itself, and its ticket never.

**Fix.** In a batch job, what a task of `srun` began with counts only if it is Slurm's. A ticket names its launcher's allocation, and is void in any other batch job.

**Cost.** If `RELAY_CHECKPOINT_DIR` is set beside a void ticket, the join is still refused, and says what to unset. The job might otherwise restore its submitter's commits.

**Test.** `site.batch`.
