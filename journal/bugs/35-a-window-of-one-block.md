# Bug 35: with large blocks, a little packet loss stopped the epoch for ever

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With items of 128 KiB, 3% loss for 3 s left the epoch standing on a healthy network.

**Cause.** Congestion shrank the window to one block, and a sender's part was half of that: none. Only blocks that move open
the window again.

**Fix.** `Quota` takes its window to be at least one block, and a part to be between one block and the window, whoever asks.

**A twin.** While congested, the window's step grows exponentially with what moves. One block of a few hundred MiB took it beyond
an `int`, and the window and its part were then garbage. It now stops at the same ceiling as on a clear network. The other
fractions in the gateway, the shared pool and the UCX stream were read: each is clamped, or is right at 0.

**Tests.** `Gateway.GoesOnSendingLargeBlocksAfterLosses`, `Quota.AdmitsABlockWithNothingInFlightWhateverTheWindowAndItsParts` and
`CongestionWindow.OpensNoFurtherThanMemoryWhenAHugeBlockEndsACongestion`. All three fail without the fix.

**Cost.** None.

**Attempt to break it.** Items of 64 KiB to 4 MB, 3 to 10% loss, MTUs of 576 to 65,536, three hops and UCX: all eight epochs were
done. Not broken.
