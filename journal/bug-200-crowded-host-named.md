# Bug 200: short cuts had a paused host named if strangers had filled its queues

**How it showed.** Strangers fill the listening queues of a paused host, with `somaxconn` at 8. Cuts of 2 s, 5.2 s apart, at a timeout of 4 s had it named in 7 runs of 8 with signing, after 41 s or more,
and in none of 7 without.

**Cause.** Signed packets have no timestamps, so the answer to a retry gives the kernel no round trip, and it keeps its back-off. The next ping came a timeout later, fell into the next cut, and began where the last had ended.
After five cuts one had waited over 12 s for its retry. A new call would have got round that, but the queue was full. So the host could not be written to for the timeout, though it answered every probe.

**Fixed**, in two ways. When a silent peer acknowledges a write late on a signed connection, one more ping follows at once, and its round trip ends the back-off. That is done only among up to 256 peers, since among
more a late look is the likelier reason. And from Linux 6.15 the retries on a signed connection are never more than a keepalive interval apart.

**What is left.** Before Linux 6.15, cuts that follow each other too closely for that ping, or any series of them in a job of over 257 hosts, can still put off the retry. That was not run. The pages ask for room in a paused agent's queue.
A single cut of nearly three quarters of such a timeout is [bug 190](bug-190-cut-just-under-the-timeout.md), and a full queue takes away the calls that would see sooner that it has healed.

**Tests.** `Mesh.EndsTheKernelsBackOffWithOnePingAsSoonAsACutHasHealed` and `SignedMesh.RetriesOnTheOldConnectionNeverGrowFarApart`.

**Cost.** That ping, and a retry each interval during a cut. The kernel no longer gives up a signed connection by itself after a quarter of an hour.
