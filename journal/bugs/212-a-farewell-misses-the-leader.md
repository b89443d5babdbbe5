# Bug 212: one process had an epoch done, and another failed it and named the first

**Found by** the simulator.

**How it showed.** A crash raced with the end of an epoch. One host had the epoch done and left in good order, while a short cut lay between it and the agent that led the ballot.
The others were told that the epoch had failed, and that the leaver was lost. It was seed 706004033, mixed and signed at a timeout of 10 s. A story written for it broke P6 in 25 seeds of 2,000 at 4 s, and in 153 at 30 s.

**Cause.** A third agent had the farewell, and reported the leaver as gone. The leader waits for nobody who is gone, but that report left out what the leaver knew to be done.

**Fix.** The report that says that a leaver has gone also has its epochs.

**Tests.** `AgentAmongPeers.SaysWhatALeaverKnewToBeDoneWhenItSaysThatThatHasGone` and `sim.leaver-behind-a-glitch`. **Cost.** None. No message has changed its form.

**Attempt to break it.** 25,000 new seeds of its story and 11,000 others broke no promise. By reading, what is passed on was done in the leaver's ledgers, so no epoch is called done that was not.
