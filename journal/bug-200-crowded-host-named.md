# Bug 200: short cuts had a paused host named if strangers had filled its queues (fixed but for the longest cuts)

**How it showed.** Strangers fill the listening queues of a paused host, with `somaxconn` at 8. Cuts of 2 s, 5.2 s apart, at a timeout of 4 s had it named in 7 runs of 8 with signing, after 41 s or more,
and in none of 7 without.

**Cause.** Signed packets have no timestamps, so the answer to a retry gives the kernel no round trip, and it keeps its back-off. The next ping came a timeout later, fell into the next cut, and began where the last had ended.
After five cuts one had waited over 12 s for its retry. A new call would have got round that, but the queue was full. So the host could not be written to for the timeout, though it answered every probe.

**Fixed**, in two ways. When a silent peer acknowledges a write late on a signed connection, one more ping follows at once, and its round trip ends the back-off. That is done only among up to 256 peers, since among
more a late look is the likelier reason. And from Linux 6.15 the retries on a signed connection are never more than a keepalive interval apart.

**What is left.** Before Linux 6.15, cuts that follow each other too closely for that ping, or any series of them in a job of over 257 hosts, can still put off the retry. That was not run. The pages ask for room in a paused agent's queue.
A single cut of nearly three quarters of such a timeout is [bug 190](bug-190-cut-just-under-the-timeout.md), and a full queue takes away the calls that would see sooner that it has healed.
A cut of 2.9 s still had the host named in one run of four: `known_bugs.200-short_cuts_name_a_crowded_host`.

**Left to try.** Whatever mends bug 190 with a probe, and not with a call, should mend that too.

**Tests.** `Mesh.EndsTheKernelsBackOffWithOnePingAsSoonAsACutHasHealed` and `SignedMesh.RetriesOnTheOldConnectionNeverGrowFarApart`. On real sockets the cuts of 2 s named nobody in 6 runs with the limit alone, nor in 4 with the ping alone.

**Cost.** That ping, and a retry each interval during a cut. The kernel no longer gives up a signed connection by itself after a quarter of an hour.
