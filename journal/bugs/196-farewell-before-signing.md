# Bug 196: after a very short job, an agent could take a timeout to leave

**Found by** the simulator.

**How it showed.** In 1 of 4,000 simulated jobs with signing and a timeout of 30 s, an agent ended 30 s after a job that had lasted 40 ms.

**Cause.** Its signed call opened while the farewell was on its way, and replaced the plain connection. The peer took the reset for the hang-up and ended,
and the leaver, which had seen no acknowledgement, called until the timeout. That is bug 148 on a fast network.

**Fix.** An agent that has said farewell keeps a plain connection for as long as that works.

**Test.** `sim.farewell_before_signing`. **Cost.** Its last messages may go unsigned.

**Attempt to break it.** None succeeded. Its seed passes, as do 3,000 new seeds with signing at a timeout of 30 s. 1,029 real jobs on four hosts all ended well within 0.16 s.
