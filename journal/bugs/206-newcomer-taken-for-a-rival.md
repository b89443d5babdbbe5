# Bug 206: a node that woke named the survivors, and went on by itself

**Found by** the simulator.

**How it showed.** In the simulator, all processes of one node were restarted and admitted. The other node was then paused past the pause limit, and the first went on without it.
When the paused one woke, it named the others lost, where it should have been told `excluded`. With `allow_minority` it carried on as a second job.

**Cause.** A newcomer may be admitted by two sides, so a roster of another generation from an agent with only newcomers was taken to mean that it had joined the other side.
But that roster was the successor of the sleeper's own.

**Fixed.** The sender of a roster that follows this generation is no rival.

**Test.** `AgentAmongPeers.TakesNoNewcomerForARivalThatHasGoneOnFromThisGeneration`. **Cost.** None.

**A second form,** found by reading: a roster two or more generations ahead still passed for a rival's. An agent now keeps the succession that followed each roster in which it was new,
and sends that to a sleeper first. `AgentAmongPeers.ShowsALongSleeperThatItHadJoinedItsGeneration` shows it.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
