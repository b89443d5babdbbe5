# Bug 1524: a path that keeps resetting connections has neither end named

**Found by** a reading of [bug 72](72-only-small-packets.md)'s fix.

**How it shows.** A firewall on one of three hosts resets its process's connections at the first large packet. Eight generations in a row failed with nobody named, in 3 runs of 3. The other two hosts could have gone on.

**Cause.** Only links that fall silent are counted against a path.

**Not tried.** To count resets too. A peer that lets go of its conveyor resets its links as well, and must not cost a host.

**Test.** `known_bugs.1524-repeated_resets_name_nobody`, which is expected to fail.

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md). Resets that a new connection or a detour avoids only delay. If no connection gains anything for the timeout, [an end is named](../1751-when-a-link-gives-up.md). The test is `cluster.broken_links.ResettingHost`.
