# Bug 2445: busy agents never told of a split, and their calls filled a slow link

**Found by** a model that tested the links.

**How it showed.** 128 hosts on two cores were split, and nobody was told in 185 s. The hosts opened 5,000 to 8,000 connections a second. On a link of 250 kbit/s, the agents alone took two thirds.

**Causes.**

- Each late step earned every path another try, so the timeout never ended.
- A third that took over 0.5 s counted as paused, and the last round of questions began again.
- Each silent peer was called every 1.5 s and looked at every 50 ms, however many there were.
- A write that was only slow brought a new connection and a route, and each of those repeats everything.
- The search for a third went through the hosts in their order.

**Fix and cost.** [Entry 2443](../2443-a-busy-agent-still-judges.md).

**Tests.** `AmongMany.*` and `model.busy`.
