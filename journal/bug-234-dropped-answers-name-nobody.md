# Bug 234: a port that passes only the handshake has nobody named (open)

**Found by** someone attacking the fix of bug 72.

**How it shows.** Packets of over 100 bytes from one process's port are dropped. Calls to it pass the handshake and are accepted, but the caller never hears so.
The job got `broken_link` every 13.5 s at a timeout of 4 s, and nobody was named in four generations.

**Cause.** By reading: the callee's end goes deaf with only a small packet waiting. A link that goes deaf again counts against a host only if a large one waits ([bug 72](bug-72-only-small-packets.md)),
and the clocks of a call ([bug 183](bug-183-turned-away-for-ever.md)) stop at the end of the handshake.

**Left to try.** No fix has been built. A link that has delivered nothing since its handshake could count as silent whatever its size. But to count small packets had healthy hosts named
in congestion ([bug 165](bug-165-congestion-named-hosts.md)), so that needs the tests of congestion and of heavy loss.

**Test.** `known_bugs.234-dropped_answers_name_nobody`, expected to fail.
