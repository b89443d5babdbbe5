# Bug 149: the first repeats of a deaf peer still passed for an answer

**Found by** the test of bug 73's repeats, which failed in half of its runs.

**How it showed.** The test of bug 73's repeats failed in half of its runs.

**Cause.** A repeat was known by more data packets and no new data since the last look. If the data and its repeats all came between two looks, the last repeat counted as an answer.
So a one-way cut could be told up to a keepalive interval late.

**Fix.** The packets are counted as soon as the data has been read.

**Test.** `MeshOnLoopback.ADeafPeerThatRepeatsItselfDoesNotAnswer`. **Cost.** One more system call each time that an agent has read all that a peer sent.

**Attempt to break it.** The fix was read, and its test passed twice on a loaded machine. No attack was aimed at it.

**An attempt on the last fix.** One-way cuts in each direction were told after 4.2 and 4.3 s at a timeout of 4 s. Nothing was found.
