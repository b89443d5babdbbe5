# Bug 12: an output filter was killed in silence, with exit code 0

**Cause.** The launcher gave whatever the ranks left running 2 s, and then ended, which killed it.

**Fix.** After those 2 s it looks through `/proc` at what is left in the ranks' groups. It waits without limit
for a process whose standard input is a pipe that none of them writes to any more: that is a filter with all
its input. It names everything else as it kills it, and fails if that had a pipe open or was writing a file of
its own, or if its rank never joined. It also names what it kills for a restart.

**Not chosen.** To wait for everything would hang on a monitor that a script leaves behind, and to fail for
everything would fail jobs that lost nothing.

**A try that failed.** At first a fork of the program failed the job too, for the files that it had
inherited, and `fault.crash-leaving-a-child` caught that. Such a fork is now named as it is killed, but
leaves the exit code alone, even if it was writing.

**Test.** `launcher.test_endings`, `Output`. `test_what_a_child_leaves_running_ends_with_the_job` expected 0
for a rank that never joined and left a process running, which is also how `PROGRAM &` looks when it starts
slowly. It now expects 1 for that, 0 after a join, and a line for both.

**Cost.** A daemon that is left behind with an ended pipe for its input holds the launcher, which says so,
until a signal. A script that leaves `monitor >log &` running now fails.
