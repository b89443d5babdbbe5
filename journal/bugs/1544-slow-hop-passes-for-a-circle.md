# Bug 1544: a hop that waited for a burst passed for a circle

**Found by** random pipelines of mailboxes, which were run to check the fix of [bug 1541](1541-precaution-makes-a-circle.md).

**How it showed.** With five processes on four cores, two hops and small buffers, one pipeline without a circle failed with `overflow` in 6 of 30 runs.

**Cause.** On shared cores, a hop leaves a few blocks unread while it expects a burst. For some milliseconds it then has arrivals and room, and passes nothing on.
The tracer took that for a program that runs and takes nothing, which may wait for anybody, and raised the mark.

**Fix.** Such a hop needs only time if its conveyor has been advanced within the last second. Then none of 30 runs failed.

**Test.** `OverflowStop.AHopThatTakesItsTimeIsNoCircle`. Without the fix it failed in 4 of 6 runs on four cores. It can't fail where each process has a core to itself.
