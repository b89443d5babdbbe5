# Bug 266: A stall after heavy loss has ended

**How it showed.** After 21 s of 20% loss at a timeout of 4 s, a job that was making conveyors stood still for up to 15.5 s on a
sound network, and then went on rightly. 2 of 28 runs stood for over 10 s.

**Cause.** If the last packet of TCP's handshake is lost, the accepting kernel takes the time until a retry gets through for
the round trip: 1, 3 or 7 s. Its first retries of data are then three times that apart, and later ones twice as far each time.
Back-off was limited only once the link was made, only after a first retry, and never to under three round trips. The
caller could not tell a challenge that is late from a peer that is paused, so it waited.

**Fix.** A caller now calls again if a peer that runs sends it no challenge or verdict, which covers the greeting. The false round trip
outlives the greeting, though. So if the kernel would put off its first retry for more than the timeout plus 1 s when a call is
accepted or its link is made, retries are limited to that time until the estimate has fallen below it. No path whose true round trip is that long can carry a job.
Other connections keep the limits that they had. With a false 7 s and a timeout of 7 s, the next epoch was done 6 to 8 s after the loss had ended, where it took 22 s.

It is fixed from Linux 6.15 on. The next few epochs on such a link can still take seconds, while the estimate falls.

**Left to try.** Older kernels can't limit back-off. There the accepting side could put off a call whose first retry is that far away, so that the caller
makes a fresh one. That needs care: under heavy loss it must not count against the peer.

**Test.** `cluster.cuts.LateHandshake`, which reads the kernel's timer: 20 s without the fix. For older kernels, `known_bugs.266-late_handshake_stalls_a_conveyor`, expected to fail.

**Cost.** One `getsockopt` for each end of a link, and two more calls to the system for each call that is accepted.
