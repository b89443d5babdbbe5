# Bug 1520: a cut of under 25 s could cost a host, if a firewall reset its connections

**Found by** the simulator: 2 of 90,000 seeds of `faults-beside-a-paused-majority`, at a timeout of 30 s.

**How it showed.** While a crash was being settled, a firewall rejected everything between two hosts for 24.6 s. One of them was named just as the cut had healed.

**Cause.** An agent asks its kernel for a peer's last answer only when it looks at that peer, and acknowledged writes put off the look. A connection that was reset before it came was dropped unasked.
So the agent took its peer for unheard since 5 s before the cut. Its first roll call after the cut said so, and the peer, whose own call was still to come, timed out on that word.

**Fix.** The last answer is taken from a closed connection before it is dropped.

**Test.** `sim.reset-hides-an-answer`, which failed in 209 runs of 500. It was not tried on real sockets.
