# Bug 912: a rank behind `env -i` was a job of one

**Found by** an independent review of open faults, as what [bug 892](892-unknown-launcher.md) left.

**How it showed.** Under `mpirun -n 2 env -i`, each rank had a job of size 1, and the exit code was 0.

**Cause.** Only the process's own variables were read.

**First fix.** A process without any launcher's variables looks at its ancestors, nearest first. One that is in a job has taken the rank, so
this is its helper, and is alone as before. One that began as one of several ranks, or is a launcher's daemon, has the join refused.

**What that left.** A process that a daemon of Docker starts, or that has its own process ids and its own `/proc`, has no such ancestor. It sees exactly what
it would see if a user had started it so at a prompt. Each of these processes has the same variables and ancestors:

    mpirun -n 2 unshare --pid --fork --mount-proc env -i prog     # should be refused
    : | unshare --pid --fork --mount-proc env -i prog 2>&1 | cat   # a right job of one

To refuse every process that can't see its ancestors would refuse every job of one in a container.

Under Slurm, the name of a task's control group can tell, if the container shows it. A process in that of a task above 0 is now refused, so srun fails, though task 0 still runs alone.
The names are those in the plug-ins of Slurm 22.05. The test shows them through a mounted file, since the tests' Slurm has no control groups.
A member's helper in such a container now needs `RELAY_LAUNCHER=none` too.

**Cost.** A helper with a clean environment needs `RELAY_LAUNCHER=none`, unless a member of a job starts it. So does `mpirun -n 1 env -i`.

**Test.** `launcher.test_loops_in_a_step`, and on the real launchers `site.mpi` and `site.slurm`.

**Attempt to break it.** An outer launch of one task hid an inner one of two. And `relay run` was not looked for, so its ranks wrote their results alone
before it failed. Both are refused now.

A later check found ranks that ran alone under `unshare --pid --fork env -i`, where `/proc` is still the host's. The search began at `getppid()`, which is 0 there.
Every walk through the ancestors in `src/bootstrap` now begins at `/proc/self`. `test_also_in_a_container_that_has_its_own_ids_but_shows_the_launcher` shows it.

**Ending.** All of that search is gone. A process that sees no launcher is refused, [unless it asks to be a job of one](../1740-a-job-of-one-is-asked-for.md).
`test_also_in_a_container_that_hides_the_launchers_processes` takes the place of the case.
