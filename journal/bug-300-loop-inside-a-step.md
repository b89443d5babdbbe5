# Bug 300: A rank that is one program ahead joins the others' job (open)

**Found by** a tester of the clients.

**How it showed.** In `srun sh -c 'for s in A B C; do prog $s; done'`, rank 1's `prog A` was killed before it joined. Its `prog B` then
joined the others' `prog A`, and the job ended with `done` and items of both samples. So it did under Open MPI and MPICH.

**Cause.** All the programs of a step have one name, and nothing else was compared. [Bug 14](bug-14-two-jobs-merge.md) mended only `relay run`.

**A try that failed.** Commands can't simply be compared, since the ranks of one job may run different ones. So as the library was loaded, a program
left a note on its host with fingerprints of its command, folder, standard input and variables. The note went when it got into a job. The rendezvous refused
a job if one rank had left behind what another had now, or if the commands differed and more of one rank's programs had been killed. That stopped the case above.

**Attempt to break it.** Legal jobs were refused:

- after an earlier launch with the same name ([bug 303](bug-303-notes-of-an-earlier-launch.md));
- when a rank was tried again ([bug 304](bug-304-second-try-refused.md));
- with no fault at all, after a pool of helpers or an `exec` ([bug 305](bug-305-helpers-taken-for-missed-jobs.md));
- after a sample that ended the ranks in different ways ([bug 306](bug-306-exit-beside-a-signal.md)).

And samples still mixed: if each rank had its own part on standard input, in a variable or in its folder, also when a rank was only slower than the start-up
timeout; if only the later job had the variable; and if `/tmp` filled up between two notes. It was known that they did if a rank skipped a program, if that ended
before it had loaded Relay, or if the jobs differed only in what a file held. The try was undone.

**Given up.** A narrower form was thought through, and not built: notes that are tied to the rank's shell by id, start time and boot, and that hold only the command.
That would mend the four refusals as they were found, and still stop the first case. But that case has a legal twin:

    prog A; prog B                    # a loop
    prog A || prog --less-memory A    # a second try

If rank 1's `prog A` is killed, both show Relay the same: that rank has gone on to another command, and the others are still at the first. Only the program knows
whether the new arguments mean the same sample. So whatever refuses the loop refuses the second try, which works today, and after the very fault that it is written for.
The same holds for a sample in a variable, a folder or standard input. A rank that skips a program looks like one of a job whose ranks have different arguments.
Only a name for each job parts them, and to demand one would refuse every job that starts unchanged today.

The narrower form is the one to build if it is ever agreed that a second try with other arguments must have a name.

**Tests.** `known_bugs.300-rank_is_a_sample_ahead` and `300-rank_skips_a_sample` show the bug. `launcher.test_loops_in_a_step` has the legal jobs that another try must let run.
