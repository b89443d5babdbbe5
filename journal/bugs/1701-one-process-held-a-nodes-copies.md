# Bug 1701: on unequal nodes, one process held most of its node's copies

**Found by** counting what `place_copies` gives each process, for the manual's table of memory, which spoke only of equal nodes.

**How it showed.** With nodes of 16, 8 and 8 processes, one process held 13.6 times its own part, where an even share is 4. With 32, 8 and 8 it was 24.4 for 6.

**Cause.** A candidate on a node that had a copy already was passed over one process at a time, which always ended at the first process of the next node.

**Fix.** A hash chooses among that node's processes. The figures are now 4.7 and 6.8. Equal nodes never pass a candidate over, so their places are as before.

**Test.** `Placement.TheProcessesOfOneOfThreeUnequalNodesShareItsCopies`.
