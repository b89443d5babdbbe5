# Bug 4: before Linux 5.6, the first rank to exit killed its neighbours

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** Up to 64 children awaited SIGKILL from one pipe, and those kernels signal a pipe's readers when any
of its open files closes. A process that had left its group, as under `timeout`, opened one more, so its exit
killed its wrapper too.

**Fix.** Each child has a pair of sockets of its own. A process that has left its group makes another pair,
and sends the launcher's end along the first. The launcher never reads it, so it closes when the launcher
does. Nothing needs `/proc` any more.

**Not chosen.** A pipe for each child leaves the second reader, and a thousand pipes use up the user's
allowance of pipe buffers.

**Test.** `launcher.test_signals`, `test_no_two_ties_share_a_pipe_or_a_socket`. It checks the structure. No
old kernel was booted with this fix.

**Cost.** The launcher holds three descriptors for each process, where it held two. Each process that has left
its group keeps one descriptor in flight.

**Attempt to break it.** Ranks under `setsid`, `unshare` and pipes ended one by one, as they should. No old
kernel was at hand. The extra descriptor means about a third fewer ranks under a given hard `ulimit -n`.
