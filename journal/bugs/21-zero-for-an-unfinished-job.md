# Bug 21: `relay run` exited with 0 though the job never finished

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** It went by the exit code of its child, which may be a wrapper or the end of a pipe, and by whether
the program had been told of a failure. If all die or give up at once, nobody is told.

**Fix.** A process notes in the memory that it shares with its agent how many epochs it has not finished, its
process id, and whether it left or called `exit()`. An exit code of 0 counts only with no such epoch, and from
a wrapper only if the program ended by choice. A program that called and could not enrol fails the job. One
that joined and outlives its wrapper is awaited. The code is settled after the wait for descendants.

**Test.** `launcher.test_endings`, `Unfinished`. Two programs in `python.test_conveyor` gave up an epoch
and expected 0. They now finish it, and assert the same.

**Cost.** Two atomic additions an epoch, in `begin` and in the `advance` that returns `done`. The shared
header is 16 bytes longer, so the launcher and the library must be of one version. Behind a wrapper,
`_exit(0)` without leaving now fails, since it looks like a crash.

**Left.** A wrapper can still hide the exit code of a program that finished every epoch and ended by choice.
That breaks no promise: the job has finished, the process that the launcher started has exited with 0, and a script may mean to handle that code itself.

**Attempt to break it.** Python scripts with pools, `sys.exit` and unfinished phases got the documented codes.
But a `join` that threw before it had called the launcher, as for a bad setting, gave 0 behind a pipe, and so did
a program that was yet to start under `timeout`. Now `join` first leaves a byte on the rank's lifeline, and a
rank that never joined fails if anything still holds that lifeline. Both have tests in `Unfinished`. A program
that dies behind a pipe before it calls `join` still can't be told from one that does not use Relay.
