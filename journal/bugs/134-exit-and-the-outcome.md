# Bug 134: after the last epoch, the statistics could not tell `exit(0)` from a crash

**Mended** since this was written, by [a file for each process](../92-each-process-writes-its-own-statistics.md).

**Found by** someone attacking the fix of bug 28.

**How it showed.** A rank crashed after the last epoch, and the statistics said `done`. The exit code of `relay run` was right.
After an `exit(0)` there, `failures` could list a loss, and name ranks that had left in good order.

**Cause.** To the agents both were "exited without leaving the job". And a writer that has left the job is told no verdict.

**Fix.** A process notes in its ledger that it has called `exit()`, now under any launcher, and `relay run` knows its own child's exit code. With no epoch
under way, either gives a cause of its own, which any crash outranks. That is recorded only by a process that is told of it, or whose epoch it fails.
An agent also marks the ledgers of processes that have left when it hears of a crash, and the writer looks there if an account is missing.

No process can know of a crash after it has written the file, or how another's `exit()` ends. `relay run` can: it outlives its processes and has their exit status.
So as it ends, it adds to this job's file the members that died of a signal there, and those elsewhere that its agent has heard of, if the file says `done` or names nobody. And a verdict
now says which of its ranks had left in good order, so `lost` no longer rests on whose accounts the writer has.

**Tries that failed.** To count every alarm (the first fix of bug 28) failed most finished jobs in which a rank called `exit(0)`. To count a verdict that came
before the writer began to leave still failed 9 to 16% of them.

**Test.** `launcher.test_endings`, `Statistics`, and `Summary.ALauncherNamesTheCrashedUnlessTheJobHasGoneOnWithoutIt`.

**Cost.** The ledger's header has a new flag. Behind a wrapper or under another launcher, `_exit(0)` can't be told from a crash, and may make the outcome `failed`.
Reports, verdicts and enrolments have a new field. The time of a crash that the launcher adds is that of its own end.

**Given up,** under other launchers. Only a parent learns how a process ended, and there that is `mpirun` or Slurm, which may kill the agent with the last process. To Relay, an `exit()` whose
handlers finish and one whose last handler crashes are the same run, and so are a return and a crash after `leave()`. A stream can't be corrected either.

**Across hosts.** A launcher now puts a crash that only it has seen in its agent's report, so that the launcher with the file adds it (`test_so_is_one_that_only_the_launcher_of_another_host_sees`). That fails nothing, and nobody waits for it.
To add an abort elsewhere was built too, and is undone: the others may yet regroup, and a job that ended well then had a file that said `failed`. It is now added only if every member is known to have gone, when nobody can regroup (`test_and_adds_that_to_an_early_writers_file_once_nobody_can_regroup`).
A launcher that ends sooner can't know the end without waiting, so that is given up.

**Under other launchers,** the agent lists the crashed ranks in the writer's ledger, so `lost` names them (`test_so_is_one_on_another_host_after_the_writer_has_left_the_job`, and by hand under MPICH's `mpiexec`).
The list takes 1 KB of the ledger's first page, and holds 256 ranks. After a larger crash `lost` has only that many, unless `relay run` adds the rest. Both happen only with `RELAY_STATS`.

**Given up,** for a crash or an abort on another host after the file's launcher has ended (`known_bugs.134-crash_in_an_exit_handler`). No fix is possible. Take a process that has left the job, and is then paused or busy for any length of time.
In one run it ends well, and in the other it crashes. Until then the runs are the same on the file's host, and they need different files. Without a shared file system only something on that host can change the file, so it would have to stay
without limit for a paused process. But leaving waits 5 s at most for one, a paused process holds back no outcome, and an agent ends once the others have its farewell. Any bounded wait only moves the moment.

**Attempt to break it.** In some 220 jobs with ten ways to end, the outcome was right, but for a crash in an exit handler, or long after the writer had the account. After a crash, `lost` was often empty or named
ranks that had left. That was mended (`test_a_crash_is_not_blamed_on_those_that_had_left`).

**A further attempt to break it.** The outcomes are as before. Of 32 crashes just as the others left, none named a healthy rank, but 30 had an empty `lost`. The launcher's part in the fix came after that.

**An abort after the last epoch.** An outside check found that the file said `done` if a rank called `abort()` as or after the others left, and then exited without leaving. `relay run` now adds that too, for a member of its own that
had aborted or seen the failure (`test_so_is_an_abort_by_one_that_then_exits_without_leaving`). The abort's message is not in the file. On another host than the file, or under another launcher, the limits are as told above.

**An attempt to break the launcher's part.** Of twelve endings, crashes in an exit handler or after leaving were in the file, but not behind a wrapper. A rank that called `exit(0)` beside a crash was said to have crashed,
and of two launchers that share the file only the first added its crash. All three are mended: a wrapper's code of 128 and a signal's number counts as that signal, reports say which ranks crashed, and each launcher adds,
under a lock, an entry for the ranks that the others did not know of. A wrapper that hides the code still hides such a crash, from the launcher's exit code too.

**An attempt to break the part across hosts.** In 20 endings on two or three launchers, and some under MPICH, late crashes elsewhere were in the file with the right rank, and no exit code or wait changed.
By reading, a file that no other host shares says `failed` if its launcher ends between a crash elsewhere and the regroup that makes up for it.

After an abort, `lost` still named ranks that had left in good order. That is mended as for a crash (`test_a_writer_that_left_early_is_in_the_next_edition`).

**Attempt to break it,** the part for an abort elsewhere. In 400 random endings nothing hung. But the file stayed at `done` if the process that aborted ended by `_exit(0)`, which is neither a crash nor known to be its choice.
Once all have gone, an abort in any agent's report now counts (`test_even_if_that_process_quits_with_zero`). To count `_exit(0)` as giving up would have changed who is ended under bug 135.
