# Bug 136: some harmless leftovers fail a finished job (partly open)

**Found by** someone attacking the fix of bug 12.

The fixes of bugs 12 and 21 brought this in. They stay, since the old bugs lost output with exit code 0.

**How it showed.** `relay run` exited with 1, and named a process, although all output was whole.

**Cause.** From outside, these leftovers look like a filter that still holds output, or a program that has yet to join.

**Fix.** The look at enrolment now finds a program under `setsid`, and the reader of a FIFO that all ranks share, so a monitor beside those is known for one.
A late process that ends by itself within 32 s is awaited.

**Tries that failed.** To excuse a `tee` or `cat` that sleeps with its pipes empty. It may be asleep in a write to a socket, a terminal or a network file system,
with the output in its buffer, and `/proc` does not tell every user which call it is in. That lost output with exit code 0, so it is undone. Two more were built and undone:

- To guess no more, and fail the job for every leftover that has to be killed. A job with a plain idle monitor then got 1, which made this bug much wider.
- To leave forks running: see [bug 12](12-output-filter-is-killed.md). They outlived the run, and held up whoever read the job's output. A monitor would do so for ever.

**Test.** `launcher.test_endings`, `test_what_outlasts_the_wait_fails_the_job_only_if_it_may_hold_output`.

**Cost.** The look at enrolment reads the status of every process of the host.

**Still open.** These fail the job: a monitor that began after the join and writes a file or a pipe, a monitor that is mostly running, any process that a pipe or FIFO leads to
and that never ends, and a daemon of a command that never joins. Each does just what a slow writer of results, a slow filter or a late program does,
so to let it pass would bring back lost output with exit code 0. `known_bugs.136-late_monitor_fails_the_job` shows the first, and `136-idle_tee_fails_the_job` the third.
A signal that cuts short the 10 s wait for an idle monitor fails the job too, since only that wait tells it from a helper.

**Given up.** A monitor with a log and a helper that writes its results slowly make the same calls for as long as any launcher can wait. The first needs 0 and the second must not get it.
So it is with each pair above. Any rule is wrong for one of the two, and only moves cases between this bug and bug 12. What is killed is always named, so nothing is dropped in silence.
For any wait that is shorter than `$long`, these two differ only in what the user wants of a file:

    relay run sh -c 'prog; (sleep $long; date) >log &'           # a monitor: the job is done
    relay run sh -c 'prog; (sleep $long; cat part) >result &'    # a helper: the result is missing

**Attempt to break it.** Seven kinds of idle monitor all gave 0, 10 s later than before. It found the blocked `cat`, which the test now has. A monitor that is mostly running, and
a signal during the wait, now fail a job that used to give 0. Both come from the fix of bug 12, and stay, since lost output is worse.

**A further attempt to break it.** Seven kinds of idle monitor gave 0, after 13 to 20 s. The busy monitor was not rerun.
