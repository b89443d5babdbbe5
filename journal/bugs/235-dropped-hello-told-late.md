# Bug 235: a call whose first message is dropped is told late (open)

**Found by** someone who was not recorded.

**How it shows.** Packets of over 110 bytes to one process's port are dropped. Calls pass the handshake and lose their `Hello`. The right host is named, but after 34 s at a timeout of 4 s.

**Cause.** By reading: an attempt that has sent its `Hello` is given up only when the connection is deaf or the callee ends it. Only then does the clock for calls that are cut off start,
and each attempt counts for at most half the timeout ([bug 183](183-turned-away-for-ever.md)).

**Left to try.** No fix has been built. An attempt can't simply be ended sooner, as one is in its handshake: the callee may have the `Hello` and have made its link of that connection, so plain loss would break links.
Nor can its wait be counted, since one deaf connection must name nobody. A probe with a message of the same size, which the callee answers and forgets, would tell a bad path from one bad connection.

**Test.** `known_bugs.235-dropped_hello_told_late`, expected to fail.
