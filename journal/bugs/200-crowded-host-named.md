# Bug 200: short cuts had a paused host named if strangers had filled its queues

**Found by** someone attacking the fix of bug 184.

**How it showed.** Strangers fill the listening queues of a paused host, with `somaxconn` at 8. Cuts of 2 s, 5.2 s apart, at a timeout of 4 s had it named in 7 runs of 8 with signing, after 41 s or more,
and in none of 7 without.

**Cause.** Signed packets have no timestamps, so the answer to a retry gives the kernel no round trip, and it keeps its back-off. The next ping came a timeout later, fell into the next cut, and began where the last had ended.
After five cuts one had waited over 12 s for its retry. A new call would have got round that, but the queue was full. So the host could not be written to for the timeout, though it answered every probe.

**Fixed**, in two ways. When a silent peer acknowledges a write late on a signed connection, one more ping follows at once, and its round trip ends the back-off. That is done only among up to 256 peers, since among
more a late look is the likelier reason. And from Linux 6.15 the retries on a signed connection are never more than an eighth of the timeout apart, or a second.

**What is left.** Before Linux 6.15, cuts that follow each other too closely for that ping, or any series of them in a job of over 257 hosts, can still put off the retry. That was not run. The pages ask for room in a paused agent's queue.
A single cut of nearly three quarters of such a timeout is [bug 190](190-cut-just-under-the-timeout.md), and a full queue takes away the calls that would see sooner that it has healed.
A cut of 2.9 s had the host named in one run of four, and later in none of eight.

**A closed window.** A long pause also lets Relay's own pings close the peer's receive window, and its own calls fill the queue. Then a cut of 0.6 s at a timeout of 2 s had the host named.
With `tcp_rmem` at 4,096 and `somaxconn` at 2 that took one or two minutes. `ss` showed why: one lost retry had the kernel end the connection, a later cut had the agent give up the call that stood in for it, and no new call found room.
So the peer was uncallable for the timeout, though it answered every probe.

Now a peer that was jammed, and has said nothing since, stays so while it answers probes on its own signed connection. With 25 cuts of 0.6 s or 0.95 s, 3 runs of 4 named the host before. With 25 of 0.6 s, none of 6 has since.
The test is `Detector.APausedPeerWithFullQueuesLivesWhileItAnswersSignedProbes`. The cost: a firewall that bars only calls to such a host is found when that wakes, and replayed answers can hide its death (bug 70).

**Left to try.** Whatever mends bug 190 with a probe, and not with a call, should mend the long cuts too. The limit could be left out where `tcp_retries2` is below its default.

**Tests.** `Mesh.EndsTheKernelsBackOffWithOnePingAsSoonAsACutHasHealed`, `SignedMesh.RetriesOnTheOldConnectionNeverGrowFarApart` and `.NorDoTheyUseUpTheKernelsTriesBeforeTheTimeout`. On real sockets the cuts of 2 s named nobody in 6 runs with the limit alone, nor in 4 with the ping alone.

**Cost.** That ping, and a retry each interval during a cut. The kernel no longer gives up a signed connection by itself after a quarter of an hour.
But the limit has it give up sooner in two cases, which `TCP_USER_TIMEOUT` does not cover:

- While the host's own interface is down, it ends the connection after `tcp_retries2` tries. With the default of 15 they outlast any timeout of up to ten minutes. With 5, an outage of 7 s ends it, where about 12 s did.
- If the peer has closed its window on data that was sent, a cut of twice the limit ends it.

A new call mends either, unless the peer is paused and its queue is full. No limit avoids both and still helps: the second needs half the timeout. The limit stays, since the old bug needed only plain cuts and a full queue,
and these need a low `tcp_retries2` or a closed window besides.

**Attempt to break it.** Series of cuts that had named the paused host (2 s at a timeout of 4 s, 3.8 s at 6 s) no longer do, until its window is closed too. Slow and lossy networks cost no paused host.
It found the two costs above. The limit was then the keepalive interval, in whole seconds, and with all defaults an interface that was down for 16.3 s lost its connection at a timeout of 19.9 s. With an eighth of the timeout it keeps it.
With `tcp_retries2` at 5 and `somaxconn` at 2, six outages of 7 s at a timeout of 15 s still name the paused host: in 6 runs of 6, and in 1 of 4 without the limit. That is listed under [bug 68](68-kernel-gives-up-first.md).
