# Bug 442: with a short pause limit, a short cut has a running host named (open)

**Found by** someone attacking the fix of bug 440.

**How it shows.** At a round trip of 80 ms and the default timeout, one cut of 3.3 to 4.8 s had a host given up for a pause in 5 of 14 jobs, and in 3 of 15 before that fix. It also did with a limit of 4 s at a timeout of 60 s, and of 5 s at 120 s. With a limit of 10 s it did in none of 162, at timeouts of up to 300 s.
The fix of 440 extends it to a host that has no process left: 4 of 55 jobs, where none was. That fix stays, since its hang came at any limit.

**Cause,** by reading. The question reaches the peer's kernel, and the cut catches the answer. A cut is noticed only after a keepalive interval, so one of about that length counts in full.
Once it heals, the kernel acknowledges at once, while the answer waits for TCP's next try.

**Left to try.** No fix has been built. The roll call that [bug 207](../README.md#bugs) added could be required to have been acknowledged in time.

**Test.** `known_bugs.442-short_cut_counts_as_a_pause`.
