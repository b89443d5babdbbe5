# Bug 37: a stranger's lingering socket froze an agent

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Before Linux 6.16, a local user passed an agent a socket with `SO_LINGER` and unsent bytes. The agent
blocked in the read that discarded it, and no crash was told.

**Cause.** Whoever drops the last reference to such a socket waits. Reading it away does that, and so does closing the
connection or the listener in which it lies.

**Fix.** Where the kernel can't refuse descriptors, a local connection is peeked at before each read until the handshake
is over, and is broken if there are any. One that has unread bytes, or a listener with waiting callers, is closed by
`os::dispose_of`: a new thread takes a copy of the descriptor table, and exits with the last reference. Linux lets
nothing linger in a thread that is exiting.

**Not chosen.** Sockets in a private folder. They would be left behind by SIGKILL, be removed by cleaners, and cut off
ranks that have their own `/tmp` or run as another user, all of which work with abstract names.

**What is left.** Where both `unshare` and `close_range` are refused, the thread closes the socket itself. The job runs
on, but each such socket holds a thread. The old kernels were emulated with seccomp, not run.

**Left to try.** A task made by `clone` without `CLONE_FILES` has its own table from the start, and needs neither call. It would be a child of the user's process, which something must reap. It was not built.

**Test.** `hostile.OnAnOldKernel`, `hostile.WithoutUnshare` and `hostile.LeftInAListener`.

**Cost.** On old kernels, a few system calls for each local connection, and a thread for a moment for each that is
dropped with unread bytes in its handshake.

**Attempt to break it.** Nothing was found. On a pretended old kernel, callers who left unread bytes without a break at a
launcher and a process cost no epochs, piled up no threads, and had nobody named under a pause limit of 2 s. A crash was told
as fast as before.

**Why what is left has no row among the open bugs.** The held threads fail no epoch and delay no news, which is what the manual promises about strangers, and it names this limit.
So it does with guessing a secret offline from a handshake: the secret never travels, and a random one can't be guessed. Neither has been mended.
