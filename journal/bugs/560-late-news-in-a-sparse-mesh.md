# Bug 560: in a sparse mesh, news can be late and lists wrong

**Found by** fresh seeds of the simulator.

**How it shows.** News takes several timeouts behind a firewall that refuses only new calls. A launcher can be slow to end, and a list can name more hosts than a cut calls for.

**Cause, by reading.** The detector needs connections that stood before the fault, and calls on demand start their clocks late. Farewells go through relays that may be dead.

**Fix.** None in the sparse mesh. [It is used only above 512 hosts](../834-a-full-mesh-up-to-512-hosts.md).

**Tests.** The seeds of `known_bugs.560-*`, expected to fail.
