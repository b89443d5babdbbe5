# Bug 2473: on busy cores, a split of 128 hosts is never told

**Found by** a model that tested links that heal.

**How it showed.** On two cores, nobody was told in 185 s. The hosts opened 5,000 to 8,000 connections a second.

**Cause.** Every broken link called thirds without backing off. The agents answered, fell behind, and took that for pauses of their own, which stop the timeout.

**Fix.** [One budget for each host](../2470-one-budget-and-one-search.md), and hardly any call to a third for a host that does not answer the agents. The failure detector's part was mended beside it.

**Test.** `cluster.storms.Split`, `Dialer.ManyBrokenLinksTogetherMakeFewCalls` and `OneHost.ASplitCostsItFewCallsHoweverManyHostsAreBehindIt`.
