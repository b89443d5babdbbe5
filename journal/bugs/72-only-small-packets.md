# Bug 72: a host that passed only small packets was never named

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Every epoch ended in `broken_link` with nobody named, so the job regrouped until it gave up. A dead UCX fabric did the same.

**Cause.** The agents' messages are small and get through, and a deaf data link blamed neither end.

**Fix.** A first deafness still names nobody, since a regroup's new connections may mend it.

- From half way to the verdict, a process tells its agent each second that a link is silent. So when the first deaf link halts the job,
  every agent already knows of all the others.
- An agent remembers for four generations with which others it had silent links when one failed (`DeafLinks`). If one of them recurs, it
  complains of all that are silent, as of links that can't be made. The usual blame then names the host that has the most.
- Only a link with a large packet waiting counts, and only if no link to that host has carried one in that generation ([bug 165](165-congestion-named-hosts.md)).
- A single link does not show which end is at fault, and a host that sends to one other at a time could cost the job each in turn. So a
  node that has outlived such a blame goes first at the next, where either end would do ([bug 166](166-suspect-gave-itself-up.md)).
- A UCX endpoint that can't connect is a silent link too: see [bug 133](133-ucx-refused-calls.md).

**Tests.** `cluster.cuts.OnlySmallPackets` and `fabric.DeadFabric` fail without the fix. `DeafLinksTest` tries the memory.

**Cost.** The host is named after two waits of twice the timeout plus 2 s. Where only one link shows the fault, one healthy host may go
first. Processes have two new messages for their agent, `SilentLink` and `ProvenLink`. Links that are reset again and again, and not silent, still name nobody.

**A limit just under the full size,** as behind a tunnel, had nobody named if the job sent packets of over half that size after each regroup. A packet counts as large from there on, because the kernel
gives only an average, and that of a congested link includes small frames. That is fixed: a TCP link now notes where its first write of a full packet begins. If that is acknowledged, the path carries full packets,
whatever the average. If the link falls silent with all before it acknowledged, only a full packet on another link clears the pair. `cluster.cuts.FaultFromTheStart.test_a_limit_just_under_the_full_size` fails without that.
It costs a comparison in each write to a socket, and a flag in both messages. Congestion that lets no full packet between two hosts, while one is at the front of a link, now counts as a dead path if the pair has been silent before.
In the congested jobs that were tried, with large, middling and mixed packets, nobody was named.

**Left to try.** If the first packet that is too large is not a full one, and large ones have got through, nobody is named. Nor over UCX, if pieces of 1,500 bytes pass. `known_bugs.72-middling_packets_hide_a_bad_path` shows the first.
Links could report the size of the write that is stuck, and of the largest that has passed. But a full queue also favours small packets, so in congestion the largest write is the likeliest to starve, and healthy hosts might be named again.

**Attempt to break it.** Its script names the right host. Congestion alone had healthy hosts named and the regroup refused, and a host that had blamed
rightly gave itself up for another's wrong MTU. Those were bugs 165 and 166, and are mended.

**A further attempt to break it** traced 2 failures in 220 runs of `cluster.cuts.OnlySmallPackets.test_leave` under load, in which a healthy host was named before the faulty one. There were two causes.

- The kernel counts in ticks, so an old acknowledgement seemed to move, and one link's wait began again. Only the other was then reported. `Watched.TheKernelsTicksDoNotMakeAnOldAcknowledgementNew` shows it.
- An agent complained of each deaf peer as that one reported, so a paused or slow one left a single complaint. Now it complains of all together
  (`Membership.ComplainsOfNoDeafLinkUntilItCanOfAll`). The cost: that ruling waits for a paused agent at the end of a deaf link.

With the first mend the test passed 300 runs of 300, and with both, it and six like it 30 of 30 each.
An attempt to break the second found that it also held back the death of a third host. A loss that this agent sees, or an abort, now ends that wait (`Membership.APausedEndOfADeafLinkHoldsBackNoOtherNews`).

**An attempt to break the rule for full packets** had the host named at the second failure with a limit of 1,490 bytes, with two processes a host, and over UCX's TCP. A jammed job with middling and then full packets named nobody.
A connection that twice loses only its full packets now has a host named, where it gave `broken_link`. It found two older bugs: the named end may hear that the other was lost ([236](236-named-end-is-not-told-so.md)),
and a port that loses small answers has nobody named ([234](234-dropped-answers-name-nobody.md)).

## The rule that replaced all of the above

Each rule by size left another path unnamed, so they are gone, with `ProvenLink`. If links between two hosts fall silent in two failures, with no progress in between, that is a request to
[the one judge](../835-one-judge-of-removals.md). It takes all such requests together, chooses ends as for dead links, and removes them only if a quorum, the commits and an heir remain.
Progress is now what tells congestion from a bad path, and the judge keeps [bug 165](165-congestion-named-hosts.md) from ending a job. To wait for a third failure would have cost every bad path another regroup.

**Cost.** Congestion that starves the same pair twice before the next commit can cost a healthy host. A job that can't spare either end keeps failing until `max_regroups`. The protocol changes.
Links that are reset again and again still name nobody. That was not tried, since a peer that lets go of its conveyor resets them too.

**Tests.** `cluster.cuts.FaultFromTheStart.test_a_limit_that_no_full_packet_meets` and `Removals.ForFailingLinks*`. `test_on_starved_links` now makes progress between its failures.

**An independent attack** found two jobs in which the new rule named nobody.

- The judge tried only one end, and took a replacement in a job without a `Checkpoints` to lack its commits. It now tries the other end too, and the roster says whether there can be any commit.
- A nested `run_with_recovery` counted as progress in every attempt, so the job regrouped for ever. A fourth failure in a row now counts in spite of progress.

`Removals.ForAFailingLinkCostTheOtherEnd*`, `AgentAmongPeers.KnowsThatAReplacement*` and `DeafLinksTest.ProgressExcuses*` show them.

The tests of this rule were checked afterwards. The one on real processes, and that of [bug 234](234-dropped-answers-name-nobody.md), fail at 43d67413. Each of the others fails with its part of the rule taken out.
The job's own congestion [no longer counts](163-congestion-breaks-a-link.md) as such a failure.
