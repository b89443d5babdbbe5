# Bug 333: the recipe for srun lost the end of a job's output

**Found by** a tester of the clients, at b42480d.

**How it showed.** A rank was killed, the job recovered, and rank 0 printed 2,000 lines. The last 25 or so were missing in 7 of 15 runs, with the same exit code.

**Cause.** It is Slurm 22.05's, and plain shell tasks show it too. Once a task has died of a signal, `srun` drops what is on its way when the last one exits. But the recipe was Relay's.

**Fix.** The recipe, the tutorial and `examples/relay.sbatch` start the program behind a shell, as for MPICH. The output was then whole in 15 of 15 runs. A lost node was not tried, nor a killed shell.

**Test.** `test_the_output_is_whole_after_a_kill` in `site.slurm_losses`, which takes the command from the page. With the old recipe it fails only now and then.

**Cost.** A shell for each rank.

**Attempt to break it.** The shell died of a signal that Slurm sends to a whole step, such as a warning by SIGUSR1, and that ended the job. It now has a `trap` (`test_its_shell_outlasts_a_signal_that_slurm_sends_to_all`).
So has MPICH's, which was tried by hand. A second tester showed the same for Open MPI's, and that the `trap` mends it.

The same tester lost a node: the output was whole in 7 of 7 runs. But `srun --no-kill` exits with 0 even if every node was lost, and the page had said that 0 speaks for every rank. That is Slurm's code to give, so the page now says to judge by the output.
