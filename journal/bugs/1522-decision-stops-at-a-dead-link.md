# Bug 1522: a majority was refused, since one of it had missed the decision

**Found by** the simulator, once [its checker](../1523-which-excuses-stay.md) let a dead link cost only one end: seed 1740 of `troubled-ballots`.

**How it showed.** Of four hosts, one end of a dead link was named, and a third host died. The two that were left were a quorum of the three that counted, and both were refused.

**Cause.** The named end had led the ballot, and could not tell the other. That one would have learned the decision from its own next ballot. But it still counted four hosts, took itself for a minority, began none, and left.

**Fix.** Once those that stay may be a quorum only because the named no longer count, each that has the decision sends it to all.

**Cost.** One more message between each two agents, in that case alone.

**Test.** `sim.decision-stops-at-a-dead-link`, which failed in 254 runs of 2,000. It was not tried on real sockets.
