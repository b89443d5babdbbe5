# Bug 12: an output filter was killed in silence, with exit code 0

**Mended** since this was written, by [the rule for the exit code](../91-what-exit-code-0-means.md).

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** The launcher gave whatever the ranks left running 2 s, and then ended, which killed it.

**Fix.** Just before a program is told that it has enrolled, the launcher looks through `/proc` at what runs
beside it. What a pipe leads to from the program or its wrappers, what has a FIFO as an argument, and the
scripts around those, are receivers. The rest are bystanders. At the end it waits up to 30 s more for receivers,
for later processes whose standard input has ended, and for forks that write a file of their own. If it has to kill one, the
job fails. Bystanders are killed and named, and leave the exit code alone. Any other process fails the job if
it has a pipe open or is writing a file, or if its rank never joined.

A fork that has yet to write looks like an idle one, and a helper that is fed by a file or a socket looks like a monitor. Only what they
do next tells, so after a finished job they all get 10 s more. A fork that writes in that time is a receiver. What is mostly running, or waiting
for a disk, gets up to 30 s, and fails the job if it is still at work then.

A helper that kept forking and ending slipped through the looks, and was killed in silence with exit code 0. So a group in which a look finds nothing but `sleep`
is stopped for a moment and looked at again, and what turns up then counts as at work. The last look, which names what is killed, stops every group.
`test_so_is_one_that_keeps_forking_and_ending` shows it. Beside a monitor in its own rank such a helper is named, but may be taken for idle after 12 s:
to stop that group at each look would wake the monitor, and make it seem at work.

**Tries that failed.** To fail for every fork of the program broke `fault.crash-leaving-a-child`. To judge only
by what is open at the end was wrong both ways; see below. Two more were built and undone:

- To wait 30 s for all leftovers alike, and fail the job for any that had to be killed. The slow helper then failed its job, but so did a plain idle monitor,
  which is common and legal and had always given 0.
- To leave a sleeping fork running, as a shell does, with a small process to hold its lifeline. The fork's late line arrived. But each run of
  `fault.crash-leaving-a-child` left 22 forks and 4 such processes behind, though nothing may outlive a run, and a reader of the job's output had to wait for them all.
  Nor is the output there when the launcher returns 0, and a container or a scheduler that ends with the launcher kills the fork anyway.

**Test.** `launcher.test_endings`, `Output`. `test_what_a_child_leaves_running_ends_with_the_job` expected 0
for a rank that never joined and left a process running, which is also how `PROGRAM &` looks when it starts
slowly. It now expects 1 for that, 0 after a join, and a line for both.

**Cost.** One look through `/proc` as the job forms, and one for each replacement. A filter that needs over
32 s is killed and fails the job, unless its script waits for it. A job that leaves a monitor or an idle fork ends 10 s later,
and one that leaves a process that spins ends 30 s later and fails.

**Still open.** A fork or helper that is mostly asleep for those 12 s, and would have written later, or a helper that is writing slowly, is killed and named, with exit code 0.
`known_bugs.12-fork_loses_output` and `12-helper_is_cut_off` show it.

**Given up.** A monitor with a log, such as `while :; do date; sleep 1; done >log &`, and a helper that writes its results slowly make the same calls for as long as any launcher can wait.
The first needs 0 and the second must not get it. Likewise a fork that would have written later is, until it wakes, the fault test's fork, which must give 0 and must not outlive the job.
To wait without a limit hangs jobs with monitors, to fail breaks the promise of 0 for them, and to leave them running breaks the promise that the launcher takes its processes along.
What is killed is always named, so nothing is dropped in silence.

**Attempt to break it.** The first fix looked only at the end, and waited without limit. A monitor with an
ended pipe for its input held the launcher for ever, and one that wrote a log failed the job. A filter that
had closed its input, read a FIFO or ran under `timeout`, and a fork that wrote a file, lost output with exit
code 0. The look at enrolment and the limit mend all of those cases, and have had no second attack.

A second attempt found every lost output and hang of the first gone, and no filter or monitor mistaken in 932 jobs under load. But a filter in a process group of its own, which used to outlive
the launcher and finish, was killed after 30 s. It is now left running, and still fails the job (`test_one_in_a_group_of_its_own_fails_it_too_but_may_finish`). It also found bug 136.

A third found that a `cat` that was blocked on a socket or an inherited pipe lost its output with exit code 0. That came from a try at bug 136, which is undone.
It also found the helper that writes slowly. To fail for a file that a bystander opened after the join would fail jobs by chance, for monitors that reopen their logs or start slowly, so that was not done.

**A further attempt to break it.** A blocked `cat` fails the job again, on a socket and on a pipe. A helper that writes slowly is still cut off with exit code 0, as the README says. No new way to lose output was tried.

**An attempt on the helper that keeps forking.** Those that sleep were awaited, no monitor failed its job, and nothing was left stopped. It found two gaps, both mended. One that computed all the time was killed with exit code 0,
if each fork ended between the look that saw it and the look at its state. One that has ended no longer counts as asleep (`test_also_if_it_computes_and_each_fork_ends_just_after_it_was_seen`). One that had its output file open
was failed after 3 s, since the wait for filters did not stop the groups to look. It does now, before it concludes that none is left (`test_also_if_it_has_a_file_open`). The attempt also found [bug 242](242-stranger-with-a-ranks-id.md).
