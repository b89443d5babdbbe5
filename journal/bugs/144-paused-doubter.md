# Bug 144: an agent that was paused in doubt held back news for three eighths of the timeout

**Found by** the simulator.

**How it showed.** In seed 3277 of `sim.timeout_10` and `sim.timeout_30`, a link dies, and a bystander's agent is paused just after it has reported doubts. The news was 0.6 s and 8 s late.

**Cause.** An agent with doubts showed that it was running eight times a timeout, and the others waited for three such signs. That fits the 2 s that are promised only at a timeout of 4 s.

**Fix.** It gives a sign at least every half second and two round trips, and the others wait for three, and two round trips. At timeouts up to 4 s on a fast network nothing changes.

**Tests.** Those two, which fail without it. **Cost.** While it has doubts, an agent sends each other agent two small messages a second, in place of one every 3.75 s at the default.

**Attempt to break it.** At first the signs came twice a second on any network. At a round trip of 3 s they kept the simulator's small sockets full, so that a succession was never sent, and 5 of 20,000 seeds
hung. With the round trips added, those pass (`sim.doubts_on_a_slow_link`, `sim.doubts_in_slow_ballots`), and 17,000 seeds showed nothing new. By reading, a link that stays full for another reason could still starve a succession.
