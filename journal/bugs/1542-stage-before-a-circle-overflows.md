# Bug 1542: a mailbox that only led into a circle overflowed

**Found by** an independent check of the fix of [bug 249](249-pause-fills-overflow-memory.md).

**How it showed.** In a pipeline `read`, `parse`, `search`, only `search` fed itself, and only `parse` had a cap. One call of `read` took a third of that. With no fault, the phase failed with `overflow` in 23 of 24 runs.

**Cause.** The tracer took any trail that closed for a circle of the asker's. So each time the search stood still, the mark of `parse` rose too, and `read` filled it until a call no longer fitted.

**Fix.** A mark rises only if the closed part of the trail has overflow memory of the same mailbox, in any process. Otherwise the asker waits for the circle's members to open it.

They can't while their programs wait outside the phase, as in a barrier, and that may be for the asker. So after 14 walks in a row into such a circle, which take over a second, the mark rises as before.

**Not chosen.** To demand that the asker's own process is in the circle. With random targets most processes only lead into it, and each would wait for a circle of its own.

**Cost.** The protocol changes.

**Test.** `OverflowStop.AStageThatOnlyLeadsIntoACircleKeepsHalfItsCapFree`.
