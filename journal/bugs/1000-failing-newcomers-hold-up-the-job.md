# Bug 1000: newcomers that keep failing hold a job up, or end it

**Found by** an independent attack on the fix of [bug 836](836-new-hosts-outvote-the-job.md), and by reading.

| How it showed | Cause | Test |
|---|---|---|
| Firewalled hosts that a supervisor restarted cost three timeouts after every commit. | Nothing remembered a failed applicant. | `AgentAmongPeers.StopsTheJobLessOften*`, `Probation.*` |
| Two lost newcomers ended a job with `max_regroups` at 1. | Their loss counted like any. | `test_lost_newcomers_use_up_no_regroups` |
| Host 0 returned to a job of one host and died at once. The other was refused its regroup. | The lowest won the tie. | `test_a_lower_newcomer_does_not_outvote_the_only_host` |
| An applicant whose link to one member had just died stopped the job after each commit, until the timeout. | It still claimed to be connected. | `AgentAmongPeers.TakesBackItsApplication*` |

**Fix.** [Probation](../1000-newcomers-are-on-probation.md). An applicant no longer lists a late member as connected.

**Cost.** The protocol changes. A host that has failed six times and is then mended may wait for 17 minutes, unless it takes a new node rank.
