# Bug 865: a thread handle that outlived its container crashed the process

**Found by** an independent check of threads.

**How it showed.** A thread-local handle still held an update when its container went. As the thread ended: "pure virtual method called".

**Cause.** A handle had only references, and flushed through them. An update through it would have done the same, as after a regroup.

**Fix.** Each container has an anchor that it shares with its handles. As it goes, it waits for any hand-over that is under way, and fails the job with `misuse` if a handle still holds updates.
A later update through the handle throws `MisuseError`. That costs one load for each update through a handle.

**Tests.** `ThreadHandles.OneThatOutlivesItsContainerIsRefused`, `ThreadHandles.AContainerThatGoesWhileOneHoldsUpdatesFailsTheJob`.
