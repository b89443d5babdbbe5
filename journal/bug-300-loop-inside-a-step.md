# Bug 300: A rank that was one program ahead joined the others' job

**Found by** a tester of the clients.

**How it showed.** In `srun sh -c 'for s in A B C; do prog $s; done'`, rank 1's `prog A` was killed before it joined. Its `prog B` then
joined the others' `prog A`, and the job ended with `done` and items of both samples. So it did under Open MPI and MPICH.

**Cause.** All the programs of a step have one name, and nothing else was compared. [Bug 14](bug-14-two-jobs-merge.md) mended only `relay run`.

**Fix.** Commands can't simply be compared, since the ranks of one job may run different ones. So as the library is loaded, a program leaves a
note on its host with fingerprints of its command, folder, standard input and variables. The note goes when it gets into a job. A later program of that
rank brings what it finds to the rendezvous, which refuses the job and names the rank if:

- another rank now has what this one has left behind;
- or the commands differ, and more of this rank's were killed or failed to join. One that exits without asking for a job does not count here, since it may be
  a `--version` on rank 0.

The refusal waits until all have come, so each rank moves on by one program, and none gets into a job until they are in step again.

**What is left.** `known_bugs.300-rank_skips_a_sample` shows the first of these.

- *The rank skips the program, or that ends before it has loaded Relay, as Python may before the import.* Nothing of Relay has run, so that is
  byte for byte a legal job whose ranks have different arguments. Only a demand for a name from every such job would part them.
- *Each rank has its own arguments, and the program ends by `exit()`, or the sample is in a variable or the like.* The first is the `--version` above. The second is a program that is tried again.
- *The jobs differ only in what a file or a pipe holds.* That too is a program that is tried again.
- *The jobs have one name.* As in bug 14, that is the user's word, and the way out of every refusal.
- *Each program has its own `/tmp`, or joins twice and is killed in between.* No note is found. These two were not tried.

**Test.** `launcher.test_loops_in_a_step`.

**Cost.** An `Arrival` has grown by about 8 bytes a variable. Under these launchers a program without a job name writes one small local file before `main()`. That stays if the program never joins, until a later one removes it after 30 days.
A loop that is out of step fails all of its later jobs. Without a name, a job is refused if one rank was tried again with other arguments or variables,
or if the ranks' commands differ and another program with Relay in it was killed in only some of them.
