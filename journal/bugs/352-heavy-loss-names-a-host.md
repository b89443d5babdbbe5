# Bug 352: heavy packet loss can still have a healthy host named (open)

**Found by** reading the journal: bugs [75](75-heavy-loss.md) and [183](183-turned-away-for-ever.md) tell of it, but the known issues did not.

**How it shows.** Eight hosts make conveyor after conveyor while a quarter of the packets are lost at random. At a timeout of 2 s a host was named in 6 runs of 6, after 3 to 16 s.
At 10 s and at 30 s nobody was, and no epoch failed, in 3 runs of two minutes each. `known_bugs.352-heavy_loss_names_a_host` shows it.

**Cause.** A host all of whose tries within the timeout are lost looks just like one that is cut off, which must be named by then. A short timeout holds few tries.
The same goes for one link, which then gives `broken_link`: see [bug 351](351-loss-made-an-idle-link-deaf.md).

**Two runs that look alike.** In one, a host is cut off for the timeout and a little more. In the other, chance drops every packet to and from it in the same time. The same packets arrive in both, and the first must name it.

**Tried.** Nothing new. Bugs 75 and 183 added tries, and made it rarer. No number of them rules it out.

**Since.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), so loss no longer gives `broken_link`. In one run of the case nobody was named, and no epoch failed. The two runs that look alike remain, so the row does too.
