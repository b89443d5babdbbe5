# Bug 36: a stranger overflowed the launcher's stack

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A local user kept 256 or more silent callers ready at once. The launcher died of SIGSEGV, and the job
with it.

**Cause.** `Poller::wait` called itself whenever a batch of events was full.

**Fix.** It loops, and for no more events than there are descriptors. That still includes all that were ready at the
start, which a step relies on, because epoll queues a descriptor that is ready again behind the others. A loop without
that bound would have turned the crash into a freeze. `Reception::admit` had such a loop: see bug 45.

**Test.** `Poller.AWaitEndsAlthoughEventsKeepComing`.

**Cost.** None.

**Attempt to break it.** Nothing was found. The case passes with a stack of 132 kB, and local callers who never rested did
no harm.
