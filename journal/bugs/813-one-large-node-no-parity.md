# Bug 813: one larger node turned off the parity of the whole job

**Found by** an independent check of the committed state.

**How it showed.** Among 30 hosts of one process, one of four made every process hold 3 S in place of 1.3 S.

**Cause.** A group's width was its processes over those of its largest node, and one narrow group ended the code for all.

**Fix.** Such a group gets many narrow stripes, as long as no process then holds as much parity as it would hold copies.

**Left.** That node's group holds 1.9 S here. With a node of about ten times the size, the whole job still gets copies.

**Test.** The unit test `StripePlacement.NoNodeHasTwoBlocksOfAStripeAndNoProcessMuchParity`.
