# Bug 208: an agent that woke vouched for a dead host, and a healthy one was left out

**Found by** the simulator.

**How it showed.** In the simulator, an agent vouched for one end of a dead link and was then paused for ten timeouts. That end lost power, and a third agent complained of it.
On waking, the first still vouched for it in the report that came with its vote. So the complaint passed for a dead link, and the healthy third was left out of the next generation.

**Cause.** An agent went on vouching until a ping had failed, and none had been sent during its pause.

**Fixed.** It vouches only for a peer that has answered within the timeout. Otherwise it has doubts, and asks again.

**Test.** `AgentAmongPeers.VouchesForNobodyFromBeforeALongPauseOfItsOwn`. **Cost.** At most one more round trip after a long pause.

**Attempt to break it.** 52 drawn jobs with 176 faults under pause limits, and one scripted job shaped after this bug, broke no promise.
The bug was a rare seed of the simulator, so that shows no harm from the fix, and does not show that it works.
