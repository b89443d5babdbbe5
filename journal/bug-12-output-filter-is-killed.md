# Bug 12: an output filter was killed in silence, with exit code 0

**Cause.** The launcher gave whatever the ranks left running 2 s, and then ended, which killed it.

**Fix.** Just before a program is told that it has enrolled, the launcher looks through `/proc` at what runs
beside it. What a pipe leads to from the program or its wrappers, what has a FIFO as an argument, and the
scripts around those, are receivers. The rest are bystanders. At the end it waits up to 30 s more for receivers,
for later processes whose standard input has ended, and for forks that write a file of their own. If it has to kill one, the
job fails. Bystanders are killed and named, and leave the exit code alone. Any other process fails the job if
it has a pipe open or is writing a file, or if its rank never joined.

**Tries that failed.** To fail for every fork of the program broke `fault.crash-leaving-a-child`. To judge only
by what is open at the end was wrong both ways; see below.

**Test.** `launcher.test_endings`, `Output`. `test_what_a_child_leaves_running_ends_with_the_job` expected 0
for a rank that never joined and left a process running, which is also how `PROGRAM &` looks when it starts
slowly. It now expects 1 for that, 0 after a join, and a line for both.

**Cost.** One look through `/proc` as the job forms, and one for each replacement. A filter that needs over
32 s is killed and fails the job, unless its script waits for it.

**Still open.** These are killed and named, with exit code 0: a fork that has yet to write to a file or stream
that it inherited, which looks like an idle one; and a helper that gets the output through a file or a socket,
which looks like a monitor. To fail for them would fail finished jobs. `known_bugs.12-fork_loses_output` shows the first.

**Attempt to break it.** The first fix looked only at the end, and waited without limit. A monitor with an
ended pipe for its input held the launcher for ever, and one that wrote a log failed the job. A filter that
had closed its input, read a FIFO or ran under `timeout`, and a fork that wrote a file, lost output with exit
code 0. The look at enrolment and the limit mend all of those cases, and have had no second attack.

A second attempt found every lost output and hang of the first gone, and no filter or monitor mistaken in 932 jobs under load. But a filter in a process group of its own, which used to outlive
the launcher and finish, was killed after 30 s. It is now left running, and still fails the job (`test_one_in_a_group_of_its_own_fails_it_too_but_may_finish`). It also found bug 136.
