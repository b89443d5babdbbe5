# Bug 1001: an early drop or an eviction takes healthy hosts

**Found by** independent checks of the quorum and of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under `--short-timeout`, host 0 lost its links to two others, and those two were dropped. | The proposer never heard their requests, so taking the smallest first ([bug 840](840-more-choices-that-end-a-job.md)) did not help. | A request to drop several silent hosts needs a second author. | `Removals.OfSeveralSilentHostsNeedASecond` |
| `relay evict NAME` also evicted a live container of that name. | A name chose every launcher that had it. | A name at several addresses is refused, and they are listed. | `test_a_name_that_several_machines_share_evicts_none` |
| `relay evict` failed if the lowest rank of the host that stayed was paused. | It asked one rank on each host. | It asks all, and takes the first that answers. | `test_a_paused_rank_on_the_host_that_stays_is_passed_over` |
| A refusal said "1 of 4 nodes" where three counted. | It counted those that had left or were named. | It doesn't. | `AgentAmongPeers.RefusesARegroupByTheHostsThatStillCount` |

A drain with a hung rank logged both "no host stays" and "has handed over" at 40e7e104. It has not since the fix of [bug 830](830-a-drain-overlooks-waiting-heirs.md).

**Cost.** Several dead hosts are dropped when the second agent's short timeout ends, not the first's. The protocol changes.
