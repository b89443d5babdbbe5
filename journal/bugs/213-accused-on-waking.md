# Bug 213: an agent that was paused just as a cut healed accused a healthy host on waking

**Found by** the simulator.

**How it showed.** At a timeout of 10 s, a host was cut off for 7 s. Before the next call was made, both ends were paused for 5.5 s. On waking one of them was named (mixed seed 745014369).

**Cause.** A peer is barred if calls have failed for half the timeout, and it says that it has heard nothing for all of it. That silence runs on through this agent's own pause,
so the agent complained in its first step, a millisecond before its new call opened.

**Fix.** After a pause, that rule waits for one call, as the rule for a silent peer does where agents sign.

**Tests.** `Detector.CallsOnWakingBeforeItCountsThePeersSilenceThroughItsOwnPause` and `sim.pause_as_a_cut_heals`.

**Cost.** An agent that wakes behind a one-way firewall may complain a twentieth of the timeout later, or 0.3 s if that is more. On a slow network it may be a round trip and a half.

**Attempt to break it.** Only by reading: an agent that is paused again and again can't hold news back for ever, but can double the wait.
