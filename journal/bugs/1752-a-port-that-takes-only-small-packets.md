# Bug 1752: a process whose port takes only small packets can be named

**Found by** giving `cluster.stalls.BadPort` a timeout of 2 s and faults that outlast it, as [a check of the tests](../verification/changed-tests-for-healing-links.md) asked.

**How it shows.** Packets of over 1,200 bytes to one process's port are dropped, on one of three hosts. The connections that it makes itself carry items.
In 5 jobs of 35 it was named all the same, because it "could not be called for the timeout". At a timeout of 10 s, 2 jobs of 38 failed. The machine was busy.

**Cause.** Not traced. A detour ends at the same port, so only a call from that process gives a lasting connection. A guess is that its peer's [clock for a call](../1761-one-clock-for-a-call.md) runs out before it makes one.

**Fix.** A caller that loses full packets [asks the peer to call](../1901-a-call-proves-its-route.md).

**Tests.** `test_that_takes_only_small_packets` in `cluster.stalls.BadPort`, and `LinkKeeperTest.APeerWhosePortLosesFullPacketsIsAskedToCall`.
