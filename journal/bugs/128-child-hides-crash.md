# Bug 128: a child made without the atfork handlers hid its parent's crash

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** A process called `_Fork()` or the `clone` system call, and crashed. Under any launcher
the others were told only when the child ended.

**Cause.** The agent learnt of a crash by the end of the process's channel, which the child kept open.

**Fix.** The ledger has a robust mutex, which the joining thread holds while it enrols and the control thread
from then on. The kernel marks it when its holder dies. The agent reads that mark every 250 ms, and at once
when `relay run` reaps a child; it never locks the mutex. No child inherits it. It needs no pidfd, which
Linux 4.18 lacks, and no process ID, which a wrapper or a PID namespace would confuse.

**Test.** `launcher.test_cloned_children`, and `SharedLedgerTest.OnlyADeathDuringAVigilShows`.

**Cost.** An agent wakes four times a second. Such a crash is told up to 250 ms later than another.
The ledger's layout has changed, and the agent relies on where glibc keeps a mutex's futex word.

**Not covered.** A crash in the moment within `join()` when the mutex passes from one thread to the other
is told by the channel alone, as is any crash where robust futexes are forbidden.

**Attempt to break it.** The first fix used a POSIX record lock. `system`, `popen`, `posix_spawn`, the forks, a
pause and Python's `multiprocessing` did it no harm. But a process that closed a copy of the ledger's descriptor,
made by `dup()` or through `/proc/self/fd`, dropped the lock and was named lost while healthy. The mutex replaced it,
and also covers a child that shares its parent's descriptors (`CLONE_FILES`). The test has a case for each.

The mutex was attacked in turn: joining from a thread that ends, the main thread ending first, forks, `vfork`, `exec` after leaving and a refused second join had nobody taken for dead.
