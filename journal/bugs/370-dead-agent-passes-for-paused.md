# Bug 370: an agent that died in a cut passed for paused, and was not in the list

**Found by** the simulator, in seed 807521611 with taken ports.

**How it showed.** A launcher was killed in a cut that healed, and a stranger that never speaks took its port. The list for another loss lacked its ranks.
Only the next generation's named them. In a story made for it, that was 101 runs of 300 at a timeout of 30 s, and 1 at 4 s. Signed connections were not affected.

**Cause.** TCP had backed off at both ends, so neither the dead agent's close nor the next try of a ping had come. Its kernel still answered probes, and the stranger's took a call.
Those two passed for a pause, and a ruling does not wait for the paused.

**Fix.** A plain call is no proof. The ruling waits until the peer's kernel takes data on an old connection, or says that it has no room. A dead agent's answers data with a reset.
Mostly TCP's next try settles it. If that has not come by the timeout, the agent writes one ping to the connection that it accepted, just after a probe was answered there.
If that is acknowledged the peer is paused. If it is reset the peer is unreachable: the other connection has then been silent for the timeout.

The wait brought out another fault. One cut that held up both a call and a write counted as two slow round trips, and so as a slow network, which made 1 run in 600 up to 7 s late. It now counts once.

**Tests.** `sim.dead_agent_beside_a_stranger`, `sim.launcher-dies-in-a-cut_*`, and on real sockets `MeshOnLoopback.ADeadPeerWhoseCloseIsLostDoesNotPassForPausedBesideAStranger`.
`sim.launcher-stops-in-a-cut_*` and `MeshOnLoopback.AndIsFoundToBePausedByAWriteToTheOtherConnection` hold the fix to its cost. The checker is unchanged.

**Cost.** Without signing, and beside an agent that is paused in a cut, news waits for TCP's next try, or until about 2 s after the cut would have timed out.
A paused agent that has been sent that ping and is then killed resets its connection instead of closing it, and is named only after a timeout. The ping is no new message, and its reader ignores it.

**Tries that failed.** To wait only for TCP's next try made the news beside a paused agent late in 29 runs of 300 at a timeout of 20 s. To end that wait when the news was due left 26 lists of 300 short.

**Left.** Where the old connection is reset first, the list is whole but may wait for the close: the first case of [bug 142](142-rare-late-news.md). `launcher-dies-in-a-cut` is late in that way in about one run of seven at timeouts of 10 s and 20 s.
The same ping might mend it. The word that there is no room was no proof either: [bug 371](371-full-socket-hides-a-death.md).

**Attempt to break it.** Both finds need agents that can't sign, and neither has a case of its own.

- If a second cut begins within 50 ms of the new ping, that ping stops the probes, and the paused host was named after 7 s at a timeout of 10 s. It is in the README's row for bug 69.
- If a firewall has forgotten the connections to a paused launcher, a crash elsewhere is told after 28 s of 30, not 4 s. So is the death of a launcher that got the ping. They are in the row for bug 142.

The fix stays. The old bug gave a short list in a third of the runs of its story, and a right list wins over a prompt one.
