# Bug 70: forged packets name a healthy node, or keep a dead one alive

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** One forged FIN on a connection between agents had a healthy node named, and in a job of two that node then waited for ever.
Forged acknowledgements kept a dead host from being named.

**Cause.** The detector believed a close and an acknowledgement, and neither was signed. It never spoke again to a peer that it took for gone,
though it took that peer's calls.

**Fix.**

- Connections are signed where they can be: see bug 69. The kernel then drops forgeries.
- The signed answer to a probe is the same each time, and could be sent again. So a signed peer must also acknowledge something new once a timeout.
- A plain close is believed only once the other connection has ended too (or is deaf: bug 204), and a new call is refused. A call that lies unanswered for 0.35 s counts
  as refused, or a stranger at the port would hold back the news of a true crash for the timeout.
- A peer that was taken for gone in that way, and calls, is spoken to again. So it learns that it was named.

**Tests.** `hostile.ForgedPackets`, and `MeshOnLoopback.ACloseIsNotBelievedOfAPeerThatIsRunning` with the three that follow it.
`hostile.Forging` used a close as its sign that an introduction had been believed, and now looks for the call back. `hostile.DeadAgent` runs without
signing, since no stranger could take its calls otherwise.

**Cost.** Without signing, an agent's crash is told one round trip later, or 0.35 s later if its port has been taken, calls are dropped
or the other connection is deaf. If that is deaf and no call is refused either, it takes the timeout. With signing, an idle pair
exchanges a ping each timeout.

**Tries that failed.** An agent that was leaving checked each close too, and took seconds to leave beside strangers. It no longer waits for that.

**Open.** Where agents can't sign, nothing tells a forged packet from a true one. Acknowledgements keep the dead alive
(`known_bugs.70-forged_acknowledgements`), and a forger who ends both connections and the new call has a healthy node named.

**Given up** where agents can't sign. Whoever sees the packets can send exactly those that a paused host's kernel would send, or a dead one's, since none of them depends on a secret.
So a pause can't be told from a forged life, nor an exit from a forged one by someone who also drops the host's own packets.

**Replays.** A paused host that has lost its connections answered only probes, on the signed call that is kept for it, so replays could hide its death. To call it afresh each time would fill its queue.
That call now gets a byte of padding about once a timeout, and at least 10 s apart. No answer counts from then until the byte is acknowledged. Only a signed listener takes padding, so no stranger can send it.
`cluster.stalls.KeptCall` lets only the answers to probes through, and fails without the fix. It costs a packet a timeout, and a hash for each byte when the host wakes.

**Given up** for a paused host whose kernel says that it has no room. In one run it lives, and its queue of calls is full too. In another it has died, and its last answers are sent again.
Its kernel would take no byte and no call in either, so the packets are the same.

**Attempt to break it.** A forged FIN named nobody, signed or plain, and forged acknowledgements did not keep a signed host alive. But on plain connections
a crash was told a timeout late if the other connection was deaf. That is bug 204, and is mended.
