# Bug 2404: after one kill, a large job no longer outlives a rack

**Found by** a model that tested on 256 real machines.

**How it showed.** One process died, and later a rack of 32 nodes. The committed state was gone.

**Cause.** A stripe kept neighbours apart only in a group of equal nodes.

**Fix.** Nodes are dealt to narrow groups by position. [Entry 2401](../2401-one-tolerance.md) has the cost.

**Test.** `ToleranceTest`.
