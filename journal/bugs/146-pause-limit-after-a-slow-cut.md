# Bug 146: on a slow network, a short cut passed for a pause

**Found by** the simulator.

**How it showed.** With a pause limit of half the timeout and a round trip of a quarter, a cut within the timeout had running hosts given up in 102 seeds of 200.

**Cause.** The question had reached the peer's kernel before the cut. The answer waited for TCP's next try or a new call, for longer than the limit, while that kernel answered probes.

**Fix.** If the network is slow, an agent is given up only once it has ignored a roll call too. One that runs answers that on the other connection.

**Test.** `sim.pause_limit_beside_a_slow_cut`. **Cost.** On a slow network, the pause limit strikes an agent two round trips and half a second later.

**Attempt to break it.** On real sockets at a round trip of 1 s, cuts of 1.6 s and 1.9 s under a pause limit of 2 s named nobody. It was not broken.
