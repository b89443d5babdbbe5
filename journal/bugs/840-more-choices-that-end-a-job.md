# Bug 840: more of Relay's choices end a job, or cost too many hosts

**Found by** an independent attack on the fixes of bugs 835 and 836.

| How it showed | Cause | Fix |
|---|---|---|
| An eviction was granted at the limit of regroups, and all gave up. | Only the short timeout asked whether the job would regroup. | It is refused. |
| A dead link cost the last heir, or a third node where its other end had already lost processes. | The choice knew neither notices nor losses. | Both are in its cost. |
| Two drained hosts of three came back behind a firewall, and outvoted the one that had the state. | Only hosts with new node ranks were held back. | Every host that has no vote yet is. A regroup does not wait for those that it holds back. |
| Firewalled newcomers that a supervisor restarted took turns, until the regroups were used up. | The regroup that dropped one batch admitted the next. | After three regroups without progress, new hosts wait for a commit. |
| An early drop cost both other ends of one host's dead links. | Requests were taken in their authors' order. | The smallest comes first. |
| A second eviction, just after one that ended a regroup's wait, lost the commit. | An interim's seats were in nobody's count of losses. | An interim grants no removal, unless a directory has the commits. |

**Left.** [Bug 1000](1000-failing-newcomers-hold-up-the-job.md) has the rest on newcomers. A loss in an earlier generation is not in a dead link's cost.

**Tests.** `Removals` and `NewHosts` among the unit tests, `test_it_is_refused_if_the_job_would_not_regroup` in `tests/launcher/test_eviction.py`, and `test_nor_do_hosts_that_return_to_their_seats` in `test_joining.py`.
