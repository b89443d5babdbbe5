# Bug 141: on a very slow network, a short cut names healthy hosts (open)

**How it shows.** At a timeout of 4 s and a round trip of 1 s, cuts of 1.5 s and 2 s failed the job in 4 runs of 4. A round trip of a tenth of the timeout did no harm there,
but has healthy hosts named in rare seeds of `--scale small --round-trip 0.1`: 88452420 at a timeout of 30 s, and 88101001 at 10 s, where the lists differ too.
At 149963b such a network failed without any cut (bug 59).

**Cause.** Not traced. Probably the new call and its handshake, three round trips, do not fit in what is left of the timeout.

**No fix has been tried.** **Test.** `known_bugs.141-seed_1200`, which is expected to fail.
