# Bug 241: with the documented flags, Open MPI exited with 0 though the job had failed

**Found by** the comparison of the documents with the brief: row D13 of [the list of promises](../verification/list-of-promises.md).

**Cause.** The recipe that keeps survivors alive had `--mca orte_abort_on_non_zero_status 0`. With that, `mpirun` forgets the ranks' exit codes. Without it, the first that is not 0 ends the job.

**Fixed.** The recipe in [launchers.md](../../docs/launchers.md#keeping-survivors-alive) now has no flag. Each rank's shell adds a code that is not 0 to a file, and the
command fails unless that file is empty. A shell that can't see or write the file fails itself, and `mpirun` then ends the job.

**Test.** `site.mpi_losses`, `test_so_they_do_with_a_file_for_the_exit_codes` and `test_with_that_only_a_job_that_finished_exits_with_0`. They hold a copy of the recipe.

**Cost.** The command is longer, and leaves a file in a shared folder. A job that made up for a loss now exits with 1, as it does with 137 under Slurm and MPICH.
A script that keeps the old flag still gets 0: that is `mpirun`'s own code, which no rank can set without having it end the job.

**The loss of a host.** That is no part of this fix. With the new recipe `mpirun` kills the survivors, and exits with 9. With `--enable-recovery`, `--mca routed direct` and `--mca plm_rsh_no_tree_spawn 1`,
the survivors named the two lost ranks, regrouped and verified their result, but `mpirun` had not ended after 40 s. A library can't keep its launcher from killing it, or make it end. `relay run` and Slurm outlive a host.

**Attempt to break it.** Kills, aborts, a missing program and a time limit all gave a code other than 0, a good job gave 0, and survivors regrouped. But `set -e` overlooks a command left of `&&`, so a script went on after `mpirun` itself had failed.
That failure now goes to the file too (`test_nor_does_a_script_under_set_e_go_on_if_mpirun_itself_fails`), and the recipe then exits with 1. Ranks that all exit with 0 inside an epoch give 0, as under any launcher but `relay run`.
