# How long is a half-made call kept? Not long, once the peer has shown that it runs

**The problem.** The test that forges closes for 2 s, at a timeout of 3 s, failed once in a full run. With 20 copies at once on five busy cores, only 28 of 60 passed.

**The cause,** from a log of the packets. A forged close came between the listener's acknowledgement of the answer and its welcome. The welcome then acknowledged a byte that was never sent, so the caller's kernel dropped it, and the close after it.
The call looked like one to a paused peer, and was kept for 2.5 s. It takes a listener that is slow to run, so load brings it out.

**The rule.** A peer that sent a challenge was running. If its kernel has the answer and no welcome follows in time, the agent calls again. Should the peer have been paused just then, that next call has no challenge, and is kept.
First calls are exempt, since more calls would only slow a crowded start. Then 168 of 168 passed, 24 at once.

**What failed.** I first took a call for a first one if nothing had ever been acknowledged, and 1 of 120 failed, where the forging began within 50 ms of the start.
And without the condition that the answer was acknowledged, [a path that passes only empty packets](bugs/184-only-empty-packets.md) was never found.

**Left.** The simulator's handshake has no challenge, so only tests on real sockets and one unit test reach this rule.
