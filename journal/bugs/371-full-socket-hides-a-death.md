# Bug 371: a paused agent with a full socket, killed in a cut, still passed for paused

**Found by** a developer, while mending [bug 370](370-dead-agent-passes-for-paused.md).

**How it showed.** On real sockets, the detector took such an agent for paused, so a list could have lacked its ranks. It needs no stranger. The simulator does not show it, since its TCP tries again at each write.

**Cause.** The kernel's tries at a full socket grow minutes apart, so its word that the peer has no room may be from before the death. And the dead agent's kernel answers probes until its close is sent again.

**Fix.** That word is no proof. Unless a signed call is waiting with the peer's kernel, the ping of bug 370 is written after the next answer to a probe. A reset names the peer only once the other connection has taken nothing for the timeout.

**Test.** `MeshOnLoopback.NorDoesOneThatHadNoRoomWhenItDied`.

**Cost.** Beside a paused agent with a full socket, news may come about 1.5 s later. If that agent is then killed, it is named after a timeout and not at once. Both are mostly without signing.
And a cut that begins in the 0.1 s between the answer and the ping leaves only TCP's next try to show that it has healed, so one of over half the timeout might name the paused host. No run has shown that.

Of 16,000 runs of `paused-host-under-losses` at 2 s, 11 name a healthy host (bug 190), against 14 before. Seed 1552 is no longer among them, so that bug's case is now 2749.

**Attempt to break it.** See [bug 370](370-dead-agent-passes-for-paused.md).
