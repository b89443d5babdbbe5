# Bug 51: a job with a long timeout could not start on a host that had booted lately

**Found by** the review of commit 149963b that made the first list of bugs.

The mesh waited a twentieth of the timeout from its last call, and took the host's boot for that call.
It now keeps the time at which the next call may be made, which starts in the past.

Test: `Mesh.CallsAtOnceOnAHostThatHasJustBooted`. The fix costs nothing.

**Attempt to break it.** Both scripts pass. Nothing else was tried.
