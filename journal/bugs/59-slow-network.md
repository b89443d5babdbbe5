# Bug 59: a slow network ended the job

**Found by** the review of commit 149963b that made the first list of bugs.

From a round trip of about a seventeenth of the timeout, healthy hosts named each other after one pause or crash, or with no fault at all.

**Causes.** A write counted as answered only when all writes were, which on a slow network is never. Calls were given up after a fixed time, before
their answers could come. And the waits between ballots were fixed, so leaders took turns to interrupt each other.

**Fix.** Each message is acknowledged by itself. The mesh measures each peer's round trip, as the lesser of the last two so that one loss does not
count, and the allowance for lateness and the ballots' waits grow with it. A call that is made again in haste no longer ends the first: whichever is answered is used.
Pings do not count for whether a farewell has arrived, or an agent could never leave.

**Tests.** `sim.slow_network_2`, `_4`, `_10` and `_30`, at a quarter of the timeout, and `sim.long_round_trips`. These runs allow the news 16 round trips more.

**Cost.** A few words for each message that is not yet acknowledged, and at times two calls to a peer in place of one.

**Left.** With all kinds of fault and a round trip of a quarter of the timeout, 9 of 16,000 seeds broke a rule when last tried. The two that were traced look like the work of
sockets that hold three messages, counting those in flight, which no real socket does. A full queue of the job's own traffic was not tried.

**Attempt to break it.** Its three scripts pass. The job's own traffic behind tbf queues (5 MB at 20 Mbit/s at T = 10 and 30; 1 MB at 10 Mbit/s and 100 kB at 2 Mbit/s at T = 4), with pauses and kills, named nobody healthy in 6 jobs; in the one that was compared, 149963b did so three times. Pauses and dead links at round trips up to T/4 were right. A short cut at a round trip of T/4 still named healthy hosts.

That was bug 141. The simulator's checkers had been given three round trips more for every cut, which hid it. Review rejected that as an excuse, and it is gone.
One seed, 9002044 with `--scale small --round-trip 0.25 --timeout 30`, names healthy hosts after a pause alone. By reading the fake socket is to blame, and 13 real runs were clean.
