# Bug 45: a silent crowd failed a job (partly open)

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** 7,000 silent calls to one process, locally or over TCP, failed the job or had a healthy node named.

**Cause.** A full reception took no calls for 250 ms at a time. The kernel's queue filled, and the job's own calls then
went unanswered for the whole timeout, which is a dead link.

**Fix.**
- A reception waits 250 ms once, in case it is the job's own rush. From then on callers make way as fast as others
  come, a bounded number in a step. Over TCP that holds only while the kernel's queue is half full.
- The one to go is the oldest from an address or user that has at least its share of the room, and never one that has
  passed the handshake.
- A local call that finds the queue full has been answered: it is never a dead link, and is repeated soon, in bursts.
- Over TCP the kernel ignores a call that finds the queue full, and a crowd of 7,000 keeps it full however fast it is emptied. So the
  callee's agent is asked, and a full queue starts the caller's clock again: see [bug 71](71-status-fills-a-queue.md).

**What is left.** A flood delays new conveyors: on three cores, each took 0.2 s beside one local caller that never
rested, and 3 s beside two. Beside 21,000 calls over TCP on two cores, hardly any is made. `known_bugs.45-crowd_stalls_conveyors` shows it.
The agent looks at the queue only about four times in a timeout, so a crowd that lets it fall just then, and yet takes the place of every call, could still have a host named.

**A try that was undone.** About 170 more calls for each unanswered link found a place more often, but flooded slow networks: that was
[bug 164](164-hasty-calls.md). They did not end the stall either. The kernel fills the queue before Relay can tell a stranger from a peer.

**Left to try.** Only the kernel can keep strangers out of its queue. A second port for each process, with signed packets as the agents have ([bug 69](69-paused-host-named.md)), would do that
where the path passes them. It changes the roster and the ports that a site must open, and signing would have to end after the handshake, since it turns off the offloads that links depend on. It was not built.

**Test.** `ReceptionTest.ACrowdThatStaysIsTakenAsFastAsItComes`, `ReceptionOnTcp.ACrowdFromOneAddressDisplacesOnlyItsOwn`,
`ReceptionTest.ACallerThatHasProvedItselfMakesWayForNobody` and `Dialer.ANeighbourWhoseQueueIsFullHasAnswered`.

**Cost.** Under a flood, the thread that takes calls can use a whole core.

**Attempt to break it.** 300 launchers in one rush, and 300 processes at one launcher, started as fast as before. A small
crowd from many addresses starved a caller with a long round trip, which is [bug 137](137-crowd-starves-slow-caller.md).

With crowds of 7,000 to 28,000 on two cores, at a timeout of 4 s, nobody was named in 8 runs. Before the agent was asked, a healthy host was in 4 runs of 5.
