# Bug 1793: a reset that is seen just before a nap waits for its end

**Found by** the simulator, in 1 of 40,000 fresh seeds at `--scale mixed`.

**How it showed.** An epoch hung with no fault but broken connections. One end of a link needed it, had an unconfirmed block and knew of the reset,
but had neither hung up nor asked for a new connection. A real process naps for a second at most, so there it was only a delay.

**Cause.** The reset was seen after its link had been mended, in the last turn before a sleep, and counted as no activity. In this seed a new connection was reset under its greeting.

**Fix.** Each connection's breakage counts as activity once, so another turn follows. A first try noted only the change from sound to broken, and missed this very case: the link was never seen sound in between.

**Test.** `sim.reset_in_a_greeting`, which is that seed.
