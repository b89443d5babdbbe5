# Bug 2747: the healthy ends of bad hosts' paths were named one by one

**Found by** a model that checked a job's record against the promises. It is the wrong end of [bug 163](163-congestion-breaks-a-link.md), repeated.

**How it showed.** No large packet passed between six hosts and two, and a process crashed. Seven regroups named h2, h1, h0, h3, h6, h4 and h7, and the commit was lost. So it went if a firewall dropped only new calls.

**Cause.** After a regroup only a few links met the fault, such as one healthy host's to both bad ones. `ends_to_drop` took the smaller side of what it was shown.

**Fix.** A link is reported only once every third has failed, and each failure shows which leg is bad: the third's kernel has taken the call and its full packet, or it has not.
If over two thirds of them were reached, the peer is cut off from the many. If as many were not, the caller is. Such an end costs nothing to name, since the next generation would lose it anyway.

| Option | Why not |
|---|---|
| Have the agents test their paths before the ruling | A firewall that drops new calls lets that test pass, and a stalled test would hold up the ballot |
| Suspect a host that is an end for the second time | The first wrong name may already cost the commit |

**What stays.** A path that drops large packets only towards the caller passes for one that reaches its third.

**Tests.** `test_hosts_to_which_no_large_packet_passes_go_and_the_many_stay` in `launcher.test_dead_paths`, and `AgentBesideDeadPaths.TellsWhichEndOfADeadLinkMostThirdsCannotReach`.
