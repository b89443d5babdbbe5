# Bug 350: an srun under another launcher made jobs of one

**Mended** since this was written, by [the rule for names](../90-a-name-starts-one-job.md).

**Found by** a tester of the clients.

**How it showed.** A driver under `mpirun -n 1` called `srun -n 3 PROGRAM`. Each of the three was rank 0 of 1, was `done` with only its own items, and exited with 0.
So it was with MPICH's `mpiexec` under Open MPI, and with `srun` under MPICH.

**Cause.** Of the launchers whose variables were set, the first in a fixed order counted, though it might be the outer one.

**Fix.** If there are several, the process goes up its ancestors. The first that is `slurmstepd` or MPICH's proxy decides, or the first that was started without an MPI launcher's present values.
That finds Open MPI's daemon under any of its names. An ancestor that can't be read ends the search, and the old order counts.

**Tests.** `test_an_srun_under_either_mpi_makes_one_job` in `site.slurm` and `test_the_other_mpi_may_start_it` in `site.mpi` fail without the fix.
`test_either_mpi_counts_in_a_job_that_a_rank_of_it_asked_for` guards the other way: an MPI's daemons under `srun`, which have inherited its variables.

**Cost.** A few reads of `/proc` at the start, only under two launchers. `mpirun -n 4 srun -n 1 PROGRAM` was one job and is now four, unless `RELAY_LAUNCHER=openmpi` is set.

**What is left.** A process that can't see its ancestors still takes the outer launcher: `known_bugs.350-container_hides_the_inner_launcher`.
Both orders set the same variables, so an error there would also refuse `mpirun` with containers in an allocation, which works.
`SLURM_TASK_PID` means nothing in a PID namespace, and may have been inherited from another host.
By reading, an agent whose processes inherited Open MPI's variables also takes itself to be out of Slurm's reach, as it did with `RELAY_LAUNCHER=slurm`.

**Attempt to break it.** A batch script that a rank of `mpirun -n 1` had submitted took itself for a task of the submitter's step, and waited. It is now a job of one (`test_a_batch_script_that_a_rank_submitted_is_a_job_of_one`).
The bug also remains behind a wrapper whose environment can't be read, from a user namespace or because it has set its title. To look past such a one would also pass Open MPI's daemon, and take a step's ranks for its own.

With the variables of only one launcher, such a script still takes the submitter's ranks and fails, as it always has. Eleven nestings behind five ordinary wrappers each made one job.
