# Bug 1095: no job started in a batch script that a rank had submitted

**Found by** an independent check of the clients.

**How it showed.** A bare program took itself for rank 0 of 2 and timed out. Under MPICH, "two launchers disagree".

**Cause.** `sbatch` passes on its caller's variables, and `mpiexec` puts those over its own step's.

**Fix.** Where the nearest launcher among the ancestors is the batch step, the variables that the script began with don't count. An MPI's daemon whose
parent is `slurmstepd` is Slurm's task, whatever the variables say.

**Cost.** None.

**Test.** `site.batch`.
