# Bug 50: a forked child that returned from `main()` failed its parent's job

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** The parent's next epoch failed with "let go of a conveyor that rank 1 is still using".

**Cause.** The child destroyed its copy of the conveyor, which marked the links in shared memory as closed.

**Fix.** In any process but the one that joined, a conveyor is abandoned instead of destroyed. That also keeps the child off
locks that the control thread may have held at the fork.

**Twins.** In a child, `leave()` and `abort()` waited for ever for the control thread, which it lacks. A combiner that holds
updates calls the second as it is destroyed. Both now do nothing there.

**Tests.** `cluster.Lifetime.AForkedChildMayDestroyItsCopies` and `cluster.Lifetime.AForkedChildNeitherLeavesNorAbortsTheJob`. Both
fail without the fix.

**Cost.** A child keeps its copy's memory until it exits or calls `exec`.

**Attempt to break it.** Every rank forked children that unwound a job with containers, a mailbox and state in a directory: in a
phase, between phases and inside a handler, over TCP and UCX. All were done, with the right sum. Not broken.
