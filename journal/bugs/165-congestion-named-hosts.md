# Bug 165: congestion had healthy hosts named

**Found by** someone attacking the fix of bug 72.

**How it showed.** The fix of [bug 72](72-only-small-packets.md) caused it. Behind a short queue some links starve ([bug 163](163-congestion-breaks-a-link.md)). At the second
such failure healthy hosts were named, even all of them, and the regroup was refused.

**Cause.** A pair of hosts counted as dead if one of its many links was silent, whatever the others carried.

**Fix.** Congestion lets some large packets through, and a wrong MTU or a dead fabric none. So a process tells its agent when a link has first carried one, and that
direction of the pair is then not blamed in that generation. A silent TCP link counts only if it has a large packet waiting, since a direction that sends none can't clear itself.
Large is half a full packet, and at most 1,500 bytes. Over UCX it is a piece of 1,500 bytes.

**Tests.** `cluster.cuts.OnlySmallPackets.test_on_starved_links`, `DeafLinksTest.ALargePacketClearsAPairForThatGeneration` and `Watched.ReportsNoSilenceOfSmallPackets` fail without the fix.

**Cost.** A new message, `ProvenLink`, at most once for each peer in a generation. Part of bug 72 was open again, and a smaller part still is. Congestion that lets no large packet
from one host to another in a whole generation is still taken for a dead path.

**Attempt to break the mend.** Ten congested jobs had nobody named for deaf links. Two lost hosts by the agents' timeout, as in bug 163.
