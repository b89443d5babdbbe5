# Bug 300: A rank that is one program ahead joins the others' job (narrowed)

**Found by** a tester of the clients.

**How it showed.** In `srun sh -c 'for s in A B C; do prog $s; done'`, rank 1's `prog A` was killed before it joined. Its `prog B` then
joined the others' `prog A`, and the job ended with `done` and items of both samples. So it did under Open MPI and MPICH.

**Cause.** All the programs of a step have one name, and nothing else was compared. [Bug 14](14-two-jobs-merge.md) mended only `relay run`.

**A try that failed.** Commands can't simply be compared, since the ranks of one job may run different ones. So as the library was loaded, a program
left a note on its host with fingerprints of its command, folder, standard input and variables. The note went when it got into a job. The rendezvous refused
a job if one rank had left behind what another had now, or if the commands differed and more of one rank's programs had been killed. That stopped the case above.

**Attempt to break it.** Legal jobs were refused:

- after an earlier launch with the same name ([bug 303](303-notes-of-an-earlier-launch.md));
- when a rank was tried again ([bug 304](304-second-try-refused.md));
- with no fault at all, after a pool of helpers or an `exec` ([bug 305](305-helpers-taken-for-missed-jobs.md));
- after a sample that ended the ranks in different ways ([bug 306](306-exit-beside-a-signal.md)).

And samples still mixed: if each rank had its own part on standard input, in a variable or in its folder, also when a rank was only slower than the start-up
timeout; if only the later job had the variable; and if `/tmp` filled up between two notes. It was known that they did if a rank skipped a program, if that ended
before it had loaded Relay, or if the jobs differed only in what a file held. The try was undone.

**Fix, in a narrower form.** A note holds only the command, and is tied to the process that the launcher started for the rank, by id, start time and boot.
The rendezvous refuses a job only if an earlier program under one rank's shell never got into a job, had another command than that rank has now, and another rank has
exactly that command. A program that exits without asking for a job, or starts itself again, takes its note back. A rank's notes go when it gets into a job,
and the first rank on each host removes those of shells that have ended.

**Cost.** The first case has a legal twin:

    prog A; prog B                    # a loop
    prog A || prog --less-memory A    # a second try

If rank 1's `prog A` is killed, both show Relay the same. So the second try, which worked before, now needs `RELAY_JOB_NAME`, and the error says so. A silent wrong
answer is worse. Two rarer jobs look the same too, and need a name: one whose ranks trade commands just after a job that did not start, and one in which a rank first
runs exactly another's command as a helper that is killed or ends by `_exit()`. A loop that is out of step fails all of its later jobs. An `Arrival` has grown by
a fingerprint and a list of them, and a program under a shell makes one empty file before `main()`.

**Given up.** The rest still mixes, since each case shows Relay the same as an ordinary legal job:

- A rank that skips a program, or whose program is killed before it has loaded Relay, or in which each rank has its own arguments, looks like one of a job whose
  ranks have different commands. Counting missed jobs was bugs 305 and 306.
- A program that exits without asking for a job looks like a helper. So does one whose fork is killed before it asks: `known_bugs.300-fork_is_killed_before_it_joins`.
- A sample in a variable, a folder, a file or standard input looks like a second try with the same command. Comparing those was bug 304.

Only a name for each job parts them, and to demand one would refuse every job that starts unchanged today. Nor is a note found if `/tmp` can't be written, if each program
has its own container, or if a program is killed between two joins.

**Tests.** `launcher.test_loops_in_a_step` has the refusal and the legal jobs. `known_bugs.300-rank_is_a_sample_ahead` and `300-rank_skips_a_sample` show what is left.

**An attempt to break the narrow form.** The code before `main()` left `errno` set, and after 1,024 refused jobs the note that mattered could be left out, so that later jobs mixed. Both are mended and tested.
It also mixes if the loop's driver sets its own title, or a launch in another PID namespace shares `/tmp` and removes the note; the README's row has those. A sample in the folder, or an `exit()` before the join, has no case of its own.
The second reader noted that the test of a second try with other arguments was right, and was turned round because that use is now refused on purpose.

## Since a name starts only one job

The notes above are gone, and commands are compared. Of the forms that an independent review then listed, two leave a trace, and are mended:

- A launcher gives up on the first input: [bug 895](895-failed-start-kept-its-name.md).
- Under `srun` or `mpirun`, a rank that is not the first on its host times out or is killed in `join()` while rank 0 is late. Its next
  program joined rank 0's first. Each rank now claims a record of its own, which it takes back once the name is spent. That costs the
  making and removing of one empty file for each rank. `test_so_is_one_after_another_rank_has_given_up_on_a_late_rank_0` shows it.

For each of the others there is a right run with the same calls, commands and files, so no fix can tell them apart:

| The run that mixes | The run that is right |
|---|---|
| `for s in A B; do prog <$s.$RANK; done`, and rank 1's first `prog` dies before `join()`, or is never started. | `prog <$input`, where rank 0 is meant to read `A.0` and rank 1 `B.1`. |
| A process loops over `join()`, and rank 1 skips the first turn. | The same, and rank 1 skips the last. Each makes one call of `join()`, and only the program's variables differ. |
| Every host loops over `relay run` with one name, and one host's script skips the first input. Its launcher for the second is the first that the name sees from there. | That host is late, and its launcher is for the first input. |
| A loop gives `--rejoin` with one name, and a host times out on the first input. | A supervisor starts that launcher again for the same input. |

**Open.** A loop with one name and one command is refused at its second job even without a fault, unless it gives `--rejoin` or one process calls `join()` several times. So no other script that has ever worked meets this. Its case is `tests/known_bugs/launcher/rank_misses_the_first_sample.sh`.
