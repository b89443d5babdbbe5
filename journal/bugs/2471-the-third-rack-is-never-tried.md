# Bug 2471: dead paths that 30 hosts could bridge cost a rack, and the commit

**Found by** a model that tested links that heal.

**How it showed.** Of three racks of 30 hosts, two could not reach each other. After 38 s, 30 healthy hosts were named.

**Cause.** Each link walked the thirds in rank order, about one a second, and so never left the two racks. What worked for one peer was not tried for the next.

**Fix.** [One search for each pair of hosts](../2470-one-budget-and-one-search.md), in a random order, after the thirds that have worked and that of the agents' route.

**Test.** `OneHost.TheSearchSoonLeavesTheTwoRacksThatAreParted`, `OneHost.TheAgentsThirdAndOneThatLedElsewhereAreTriedFirst` and `OneHost.WhatOneProcessFindsServesTheOtherInTheNextGeneration`.
