# Bug 147: a link that was often full could keep the succession from an agent for ever

**Found by** the simulator.

**How it showed.** As hangs in the simulator, while signs of life filled a slow link. Those were made rarer, but the cause stayed.

**Cause.** `Mesh::send` drops a message for a full link, and asks for a repeat when there is room. The repeat did not hold the succession: it only had the peer ask again, by when the link could be full again.

**Fix.** The repeat holds whatever that peer was last sent to bring it up to date.

**Test.** `AgentAmongPeers.GetsTheSuccessionThroughALinkThatIsFullWheneverThePeerAsks`. **Cost.** A peer may get a succession or a roster once more.

**Attempt to break it.** The fix was read, and sweeps of the simulator had no hang. No attack was aimed at it.

**A look at the last fix.** It was read, and its test passed five times. Nothing was found, but no new case was run against it.
