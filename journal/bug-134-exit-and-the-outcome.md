# Bug 134: after the last epoch, the statistics can't tell `exit(0)` from a crash (open)

**How it shows.** A rank crashes after the last epoch, and the statistics say `done`, as they did at 149963b. The exit code of `relay run` is right.
After an `exit(0)` there, `failures` may list a loss, and name ranks that had left in good order.

**Cause.** To the agents both are "exited without leaving the job", and the verdict has no exit code.

**Tries.** To count every alarm (the first fix of bug 28) failed most finished jobs in which a rank called `exit(0)`. To count a verdict that came before the writer
began to leave still failed 9 to 16% of them. So none counts in a process that has finished its epochs and was told of no failure. The verdict would have to say how
each process ended, which an agent does not know behind a wrapper or under mpirun.

**Test.** `known_bugs.134-late_crash_is_called_done`, which is expected to fail.
