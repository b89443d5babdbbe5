# Bug 2554: a rerun overlooked added hosts that were paused

**Found by** the design of [reruns](../2100-the-same-command-starts-again.md), which had left it.

**How it showed.** A job had grown from two hosts to five. The three were paused, and the first two were restarted. They took the directory, which ends the old job.

**Cause.** An added host showed life only by touching a file.

**Fix.** It also holds a lock on that file, which the kernel keeps through a pause. Before version 4, NFS keeps the lock of a host that never returns, so there only touches count. No network file system was tried.

**Test.** `launcher.test_paused_added_hosts`.
