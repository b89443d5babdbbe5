# Bug 190: a cut of just under the timeout has the host named (open)

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it shows.** At a timeout of 30 s, a cut of 29.3 s had the host named, once after 28.95 s. One of 27 s did no harm.

**Cause.** The clock runs from the host's last answer, which may be a keepalive interval older than the cut: a tenth of the timeout, and at least a second.
And it takes up to a second more to see that a cut has healed.

**The attempt.** In jobs of up to 257 agents, the kernel probed each second at any timeout, so that a cut began at most 1.125 s after the last answer. A peer was given a margin of 1.275 s beyond the timeout,
in which it was called and probed every 0.15 s. Complaints settled in 0.15 s instead of 0.3 s, to win back some of that time.

It worked. A story of the simulator cut a running or paused host for up to a millisecond less than the timeout: 149 seeds of 200 had a host named at 2 s and 135 at 30 s, and with the margin none of 6,000 did.
On real sockets a cut of 0.3 s under the timeout did no harm. The margin alone, with the usual calls, still named in 2 to 14 seeds of 100.

It was undone for what it cost:

- A cut that outlasted the timeout by up to 1.1 s could go untold, which breaks the promise that a host that stays unreachable past the timeout is named. `fault.cut-heals-just-too-late` holds Relay to that, and passed only with a longer cut.
- A lasting cut was told up to 1.6 s after the timeout instead of 0.4 s, which left 0.4 s of the promised 2 s. A split that healed as the margin ran out was told late in 1 seed of 6,000.
- At the default timeout there were three times as many probes, and larger jobs were not helped.

**Given up.** A detector knows when a cut began only to within its probe interval. Take two runs with the same last answer, in which the cut heals at the same moment. In one it began just after that answer, and lasted a little longer than the timeout.
In the other it began just before the next probe, and lasted a little less. The same packets pass in both, so no detector can both outlast every cut that is shorter than the timeout and name for every cut that is longer.
More probes narrow the doubt, and can't close it. Relay settles it on the side of telling.

**Test.** `known_bugs.190-cut_just_under_the_timeout`, which is expected to fail. So is `known_bugs.190-cut_beside_full_queues`, for what is left of [bug 200](200-crowded-host-named.md): cuts of 3.3 s at a timeout of 4 s had a paused host named in 10 runs of 10.
Full queues add little. Cuts of 3.1 s did it in 2 runs of 2 with them and 1 of 2 without, and cuts of 2.9 s in 1 of 4 and none of 4. Cuts of 2 s did it once in 15 runs, on a core so crowded that their real length is unknown.

Lost packets rarely do the same at a timeout of 2 s:
a paused host has no room for a ping, and the answers to several probes in a row are lost. [Bug 280](280-one-lost-probe.md) made that rarer, and has a cut that heals just before the timeout seen sooner.
