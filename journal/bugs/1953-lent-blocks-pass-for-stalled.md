# Bug 1953: a link that has lent blocks stops sending to a paused peer, although it has credit

**Found by** `cluster.jam.PauseWithALargeGrantInSmallPackets`, which failed in 3 of 8 runs, at 494bcb61 too. The paused target came to hold 48 or 96 KB in a round, of the 1.3 MB that it had granted.

**Cause.** A link did not ask the kernel about blocks that it had lent, since the peer's receipt tells of those. A paused peer sends none. So after one write they passed for stalled on the network, and the quota admitted no more.
Nothing was lost, and the link went on when the peer woke. But the test could not see a kernel take a large grant.

**Fix.** Once a receipt is 50 ms late, the link looks at the kernel's acknowledgements. Six runs of six then held 1.3 MB in their first round. The test is unchanged.

**Wrong guesses** were that the receiver granted too little, and that the sender waited for its interface's queue.

**A second reading** found no fault. Lent blocks stay with the transport until their receipt, so the look frees only the quota, which counts what the kernel holds. A link without a connection has a stream that reports nothing.
A last part of a block that the kernel had not acknowledged at the look may stay claimed until the peer wakes. That holds one of the link's own standing blocks, and none of another link's.
