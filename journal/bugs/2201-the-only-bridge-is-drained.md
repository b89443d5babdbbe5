# Bug 2201: the only bridge between the other hosts was drained

**Found by** the outside check, in 3 runs of 3.

**How it showed.** Of four hosts, three reached each other only through the fourth. `relay drain` of that one exited with 0, and 30 s later all three were refused, with the commit in their memory.

**Fix.** An order to drain is refused, or called off, if two hosts that stay have a route through this one, and it also carries a route between one of them and each other host that could bridge.
That needs no message. If the host's leaving would part the rest, every path across the gap runs through it already.

**Tests.** `test_the_only_third_is_not_drained`, which failed before, and `test_either_of_two_thirds_is`.

**Left.** A SIGTERM and `leave()` can't be refused. A path that died within the last few seconds has no route yet. Two bridges that are drained together each know only their own routes.

**Mended since.** [A bridge that must go takes along the hosts that it would strand](../2444-one-judge-of-bridges.md), and every removal is judged by all the dead paths.
The case became `test_sigterm_at_the_only_third_costs_no_commit` in `launcher.test_dead_paths`.
