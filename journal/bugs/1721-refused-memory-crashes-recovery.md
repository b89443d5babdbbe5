# Bug 1721: a refusal of memory came out of `run_with_recovery` as an exception

**Found by** counting more keys than fit under `ulimit -v`, with a program in the form of the manual's.

**How it showed.** A process died of SIGABRT with an uncaught `std::bad_alloc`. The others were told only that it had exited without leaving the job.

**Cause.** A table could not grow inside an update. Relay reported the lack, and threw the exception on, as it must to get out of the program's loop.
`run_with_recovery` then let it through, so the process often died before its report had left. A refusal while a commit was packed was returned as a failure, so the outcome depended on which allocation came first.
The tests all caught the exception themselves.

**Fix.** Once a lack of memory, descriptors or threads has failed the job, `run_with_recovery` takes it for a phase that returned `failed`. That covers every call inside the phase, and the program's own allocations in an open epoch.

**Left as it is.** A refusal between epochs, on a sound job, still passes through, since the caller may catch it and go on with less.

**Tests.** `cluster.UncaughtRefusal`. The launcher does not count the exit code of a process that was lost, so these also fail on that process's output.
