# Bug 2633: the only bridge was removed just after the paths had died

**Found by** a model that tested the mends under network faults.

**How it showed.** `relay evict` of the only bridge exited with 0, just after the others' paths had begun to drop large packets. After the timeout healthy hosts were named, and with a larger state the commit was gone.

**Cause.** A path that passed small packets was taken for sound. Above 32 hosts, nobody asked at all.

**Fix and cost.** [Entry 2743](../2743-paths-are-tested-before-a-host-goes.md).

**Tests.** The two with large packets in `launcher.test_dead_paths`, and `sim.the-bridges-are-evicted`.
