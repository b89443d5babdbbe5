# Bug 560: in a sparse mesh, news can be late and lists wrong

**Found by** fresh seeds of the simulator.

**How it shows.** News takes several timeouts behind a firewall that refuses only new calls. A launcher can be slow to end, and a list can name more hosts than a cut calls for.

**Cause, by reading.** The detector needs connections that stood before the fault, and calls on demand start their clocks late. Farewells go through relays that may be dead.

**A first step** was to use it [only above 512 hosts](../834-a-full-mesh-up-to-512-hosts.md).

**Fix.** The sparse mesh is deleted, with its ties, hubs, surveys, relayed farewells and hang-ups: [every agent watches every other](../834-a-full-mesh-up-to-512-hosts.md). Its seeds went with it.
Three sweeps of 1,000 seeds have exactly the same events as before, so smaller jobs are unchanged. The simulator's wide stories now run in the full mesh, without the sparse one's excuses, and must tell a cut within the timeout plus 2 s.

**Cost.** Two sockets for each host, in every agent. A hard limit that is too low for that is refused at the start: `test_too_few_descriptors_for_all_the_hosts_are_refused_at_the_start`. The protocol changes.
