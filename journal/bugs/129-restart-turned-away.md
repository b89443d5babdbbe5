# Bug 129: a launcher that was killed during a cut could not come back

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** For up to two minutes after the cut had healed, each new launcher exited with
`node rank 1 is already taken`.

**Cause.** The rendezvous took any answer to a keepalive for life. The dead launcher's socket still
answered, while its FIN had backed off.

**Fix.** On a claim the rendezvous sends the seat's holder a message, and turns the claim away only if
that is acknowledged. A socket without a process answers data with a reset, which frees the seat. A paused
launcher's kernel acknowledges it, so that one keeps its seat.

**Test.** `RendezvousServer.GivesAwayTheSeatOfADeadLauncherWhoseSocketLingers`, and
`KeepsTheSeatOfAPausedLauncher` for the other side.

**Cost.** A new message in the protocol, `SeatProbe`, once for each claim to a seat that is taken.

**Attempt to break it.** A twin that claimed a live launcher's seat during a cut of 2.6 or 3.2 s was turned away
6 times of 6 (before: 5). At 3.6 s it got the seat 4 times of 4 (before: 3), so there is no clear change.
A paused launcher was tried only by the unit test.
