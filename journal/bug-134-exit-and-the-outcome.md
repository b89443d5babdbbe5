# Bug 134: after the last epoch, the statistics can't tell `exit(0)` from a crash

**Open.** `known_bugs.134-exit_makes_statistics_fail` shows it.

**How it shows.** A rank ends with `exit(0)` after its work, and `relay run` exits with 0. If the writer of the
statistics has had the verdict before it begins to leave, about 0.3 s later, the outcome is `failed`. If only another
process has, the outcome is `done`, but `failures` lists the loss, and may name ranks that had left in good order.
In turn, a real crash after the last epoch is `done` if the writer was already leaving.

**Cause.** To the agents both are "exited without leaving the job", and the verdict has no exit code.

**Tries.** To count every alarm (the first fix of bug 28) failed most such finished jobs. To count none that comes
after the last epoch would call every late crash `done`. The verdict would have to say how each process ended,
which an agent does not know behind a wrapper or under mpirun.
