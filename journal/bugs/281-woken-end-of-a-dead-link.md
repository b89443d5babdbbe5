# Bug 281: the woken end of a dead link held back the news

**How it showed.** In seed 1736212837 of [bug 211](211-rare-wrong-names-and-refusals.md), the news was 2.6 s late at a timeout of 10 s.

**Found by** a developer, while tracing that seed.

**Cause.** A link died in one direction while the agent at one end was paused. Data had still come the other way, which hides the kernel's last answer, so that agent's clock was 6 s behind.
The other end complained in time, but everyone waited for the woken agent's doubts.

**Fixed.** An agent complains of one that has complained of it, once its own writes to that one have been stuck for 1.5 s and no call is taken. The link already counted as dead.

**Test.** `sim.woken_end_of_a_dead_link`, which was seen to fail with the fix taken out. There is no unit test.

**Cost.** If that link would have mended before the second end's timeout, both now complain where one did. One of the two is named either way, but it may be the other.

**Attempt to break it.** In about 215 runs on real sockets, shared with [bug 236](236-named-end-is-not-told-so.md), no job had two sides or differing lists, and no launcher hung.
Among them were 14 cuts that healed near the timeout, 12 cuts of a paused host, and 30 with a woken end. Three of the last were told late, as before the fix, which is bug 142.
