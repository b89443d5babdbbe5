# Bug 952: a forked child's pushes overwrote its parent's

Found by an independent check of the core. A phase was `done` with 50 of the parent's 100 updates, and the child's 50 in their place.

**Cause.** The child inherits open windows into shared memory, and its thread has the marks of the favoured thread at the same address.

**Fix.** A fork closes every thread guard for good in the child. Since [every push and pull goes through one](951-two-threads-in-a-plain-conveyor.md), each throws `MisuseError` there, and the parent's job goes on.
A `ThreadHandle` that the child destroys drops its updates, which are the parent's to send. It costs the fast path nothing.

Mapping private memory over the shared queues was not built. It would protect the parent, but accept the child's pushes and lose them.

**Tests.** `Lifetime.AForkedChildIsRefusedByAConveyor` and `Lifetime.AForkedChildIsRefusedByContainers`.
