# Bug 898: MPICH's `mpiexec` in a batch script started no job

**Found by** an independent check of the clients.

**How it showed.** Every rank failed with "two launchers disagree on this process".

**Cause.** Slurm's task was found by `SLURM_TASK_PID`, and `mpiexec` passes on the batch script's value of that.

**Fix.** The task is the topmost ancestor that began in this step. The variable counts only if there is none. What can't be seen
still gives a refusal.

**Cost.** None.

**Test.** `site.batch`.
