# Bug 266: A stall after heavy loss has ended

**How it shows.** After 21 s of 20% loss at a timeout of 4 s, a job that was making conveyors stood still for up to 15.5 s on a
sound network, and then went on rightly. 2 of 28 runs stood for over 10 s.

**Cause.** If the last packet of TCP's handshake is lost, the accepting kernel takes the time until a retry gets through for
the round trip: 1, 3 or 7 s. Its first retries of data are then three times that apart, and later ones twice as far each time.
Back-off is limited only once the link is made, only after a first retry, and never to under three round trips. The
caller can't tell a challenge that is late from a peer that is paused, so it waits.

**Left to try.** No fix has been built. Limiting back-off from `accept` on would cover the greeting, but the false round trip
outlives that. So a link would also need a low limit until its estimate has settled, and nothing tells a false estimate from a slow path
until then. That limit also sets when the kernel gives up and when a link counts as deaf, so it needs the tests of slow paths,
pauses and congestion. A wrong limit would fail healthy jobs, where this bug only delays them.

**Test.** `known_bugs.266-late_handshake_stalls_a_conveyor`, expected to fail.
