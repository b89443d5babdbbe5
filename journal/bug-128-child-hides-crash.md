# Bug 128: a child made without the atfork handlers hid its parent's crash

**How it showed.** A process called `_Fork()` or the `clone` system call, and crashed. Under any launcher
the others were told only when the child ended.

**Cause.** The agent learnt of a crash by the end of the process's channel, which the child kept open.

**Fix.** The process takes a POSIX record lock on its ledger before it enrols, and the agent looks for the
lock every 250 ms, and at once when `relay run` reaps a child. No fork inherits such a lock. It needs no
pidfd, which Linux 4.18 lacks, and no process ID, which a wrapper or a PID namespace would confuse.

**Test.** `launcher.test_cloned_children`.

**Cost.** An agent wakes four times a second, for one system call a process. Such a crash is told up to
250 ms later than another. A program that copies the ledger's descriptor and closes the copy drops the
lock, and is taken for crashed.

**Not covered.** A child that shares its parent's table of descriptors (`CLONE_FILES`) shares the lock,
as a thread does.
