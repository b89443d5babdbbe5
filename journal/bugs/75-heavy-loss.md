# Bug 75: a loss of a quarter of the packets names a healthy host

**Found by** the review of commit 149963b that made the first list of bugs.

This is far rarer now. It can't be ruled out, since any number of tries may be lost.

**Cause.** A connection backs off, and the call that should replace it loses a packet of its handshake, which the kernel repeats only after 1 to 3 s. Meanwhile data from the peer keeps the kernel from probing.

**Tried, and kept.** In the second half of the timeout calls are made more often. A handshake that stalls with a running peer is begun again. A call that is taken, with word from the peer after it, counts as an answer.

**Result.** Ten hosts, for a minute at a timeout of 4 s: 7 runs of 7 named nobody, where most did before. The simulator's losses never amount to a cut.

**Tests.** `Detector.CallsMoreOftenAsTheTimeoutDrawsNear`, `.BeginsAgainAHandshakeThatStallsWithARunningPeer` and `.CallsThatAreTakenAndWordFromThePeerAreAnAnswer`, one for each part.

**Attempt to break it.** The script passes. One drawn job named a paused host under 15% loss on a delayed wire.
