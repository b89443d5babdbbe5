# Bug 1793: a reset that is seen just before a nap waits for its end (open)

**Found by** the simulator, in 1 of 40,000 fresh seeds at `--scale mixed`.

**How it shows.** An epoch hangs with no fault but broken connections. One end of a link needs it, has an unconfirmed block and knows of the reset,
but has neither hung up nor asked for a new connection. The other end does not need the link, so it does not call.

**Cause.** By reading, the reset is seen after its link was mended in the last turn before a sleep. That counts as no activity and sets no deadline.
A real process with sockets naps for a second at most, and then mends the link. With such naps the same seed calls again at 1.03 s, and ends well.
It has not been seen outside the simulator.

**A fix** would make a new breakage end the turn with a deadline of now. Naps in the simulator would only hide it, and every other lost wake-up too.

**Test.** `known_bugs.1793-seed_3001628170` is expected to fail.
