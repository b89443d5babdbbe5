# Bug 211: rare seeds of the simulator have a wrong name or a refused majority (open)

**Found by** the simulator. [Entry 2202](../2202-bug-211-by-likelihood.md) sorts the causes, and says which are open.

**How it shows.** In 4 of 146,000 fresh mixed seeds at timeouts of 2, 10 and 30 s, and in none of 171,000 at 4 s. They have four different causes. The second and the fourth are mended.

| Seed | Timeout | What the checker says | Cause |
|---|---|---|---|
| 631005659 | 30 s | A healthy rank is named | A firewall refuses calls for 31 s, and a cut of 7.5 s makes TCP back off. Packet loss then takes its tries at 13 s and 26 s, and the next would be at 52 s. So one connection carries nothing for the whole timeout, and can't be replaced |
| 631013049 | 30 s | A rank names one that runs on its own host | A host freezes for 75 s with the last vote on a succession. The other is a minority, and refuses its processes, one of which is paused. The vote then arrives. The refusal can't be taken back, so the paused process is lost to the new generation, before it has read that |
| 633024101 | 10 s | A majority was refused, although it was never parted | A firewall resets the unsigned connections of a host that is then paused, and it is named: [bug 69](69-paused-host-named.md). Another host chooses to leave, and the third is no quorum. 727002946 at 30 s is the same with two paused hosts |
| 634018928 | 2 s, signed | The same | A cut of 1.86 s heals between two calls, and its other end is paused and can't call back: [bug 190](190-cut-just-under-the-timeout.md). The rest is as in the row above |

Of 1,000,000 fresh mixed seeds at 7c30280, a quarter at each timeout, seven broke a rule.

| Seeds | Timeout | Cause | Now |
|---|---|---|---|
| 385370054, 385414070, 3069912166 | 2 s | One probe of a paused host with a full socket is lost | Mended: [bug 280](280-one-lost-probe.md) |
| 366328492, 3347563805 | 2 s, signed | A cut heals in time, and every next try comes too late | Mended by the same, as is 634018928 |
| 1736212837 | 10 s, signed | All wait for the end of a dead link that was paused | Mended: [bug 281](281-woken-end-of-a-dead-link.md) |
| 1736232578 | 10 s, signed | A frozen machine wakes after the others have named it and finished. One has gone, and the other's agent is paused. It waits for that one until the pause limit | Given up |

In 631013049 the refused process is still lost, as it must be: the succession was decided, and the refusal was right when it was given. But its neighbour was told `lost` by an agent that could hear the others again.
Since the fix of [bug 236](236-named-end-is-not-told-so.md) it gets their list and `excluded`. The checker is unchanged.

**Given up.**

- 633024101, for the reason that bug 69 gives. The refusal that follows is right: the named host has the lowest rank, so it wins a tie, and might go on by itself.
- 1736232578. The woken agent sees just what it would if the one host had died and the other had been paused all along. Then the two are a quorum, and must hold one list: [bug 185](185-crash-beside-paused-agents.md).
- 631005659. To limit the back-off of plain connections would mend it from Linux 6.15, and was not built. With that limit the kernel ends a connection whose window has shrunk after a cut of twice the limit, a quarter of the timeout
  ([measured here](../18-packets-and-wake-ups.md#a-stall-after-a-long-pause)). A signed call then takes its place, but a plain one can't while the peer is paused, nor while calls are refused. So a pause and a short cut would name a host,
  where it now takes a cut, lost packets and a firewall together. No limit avoids both: see [bug 200](200-crowded-host-named.md).

**Seen since, and not tried.** All are older than these fixes.

- In 2818005986, at 30 s and signed, a pause limit of 15 s strikes after 20 s. The paused agent's socket is full from the start, so it counts as late until a call is made a keepalive interval later. The trace bears that out: the call is taken at 3.05 s,
  the limit runs from the review at 3.75 s, and the kernel's answer after 18.75 s is seen at the review at 20 s. So it may strike a keepalive interval and two reviews late. To count from when the socket had no room would
  spare the first of those. But the kernel's word on that may be from before a cut, so a running host might be named ([bug 67](67-cut-and-pause-limit.md)).
- Seeds 245 and 882 of `paused-host-under-losses` are told up to 1.7 s late at 4 s: see [bug 142](142-rare-late-news.md).

Of 1,000,000 fresh mixed seeds at ba473ba, half of them signed and a quarter at each timeout, five broke a rule. None named a healthy host. Four are late news: see [bug 142](142-rare-late-news.md).
In the fifth, 2183947415 at 10 s, a list lacked a lost rank, as it did at b42480d. That is mended.

- A host's three processes crash. Its agent reports two, and a cut holds up the report of the third. Another machine then freezes for 100 s, and the rest name it, regroup and finish. It wakes, finds four of its five peers unreachable,
  and gives a ruling of its own 0.3 s later. That takes the fifth agent, which ended 90 s before, to be on its side, and names only the two ranks of its old report. The woken process is refused as a minority. The majority's list was whole.
- The cause is from the trace and by reading. That agent's last answer is older than the freeze but newer than the alarm, which is all that `has_settled` asks. And a write to it is not yet late: without the freeze it has waited 0.49 s of the 0.5 s allowed.
- **Fix.** An agent without a quorum now rules only when the kernel of each agent that it would keep has answered since it woke, or that agent has timed out. It calls the roll to get that answer.
  An answer since the ruling was ready does too, or an agent that is paused after every step would never rule. No message and no timeout has changed.
- **Tests.** `sim.whole_list_after_a_freeze` and `WokenAgent.*`. The last of those fails if only an answer since waking counts.
- **Cost.** Such an agent's news may wait for one more answer, or for the timeout of a peer that gives none. In this seed it is 0.35 s later.
- **Left.** By reading, the same short list could come with no pause. A cut would have to hold up a second report in the half second before an agent rules alone, just as its other peers time out. No seed has shown that.

With that fix, one of 320,000 fresh mixed seeds broke a rule, over the same timeouts and half of them signed. It is 1963465242, at 2 s and signed, and its trace is the same without the fix.
A paused host has a dead link to a newcomer, and is named in the generation that admits that one. It wakes and is refused, which the checker calls a refusal outside a minority. The checker may be wrong, since it allows the name. That has not been settled.
Another 200,000 seeds were drawn with far more freezes, stopped launchers and splits. The same two failed with and without the fix: a healthy process was left behind at 2 s, and news was 36 s late at 4 s, both signed. They have not been traced.

Seed 807521611, whose list lacked a launcher that was killed in a cut, is mended: [bug 370](370-dead-agent-passes-for-paused.md).

Seed 4410600461, at 10 s and signed, names a healthy host, as it does at dd3a7274. It is of the kind of 631005659. A firewall refuses calls between hosts 3 and 4 for good, and host 4 is cut off for 4.8 s.
Its machine then freezes for 1.2 s. Agent 3 says that it is held up from 8.7 s, can't replace its connection, and times out at 11.05 s; the others vouch for both, and host 3 is named.
That TCP had backed off and the freeze took its one try in between is inferred: the trace shows no packets. No fix was tried.

It needs no freeze at that timeout. With calls refused, a cut of 5 to 8 s falls across TCP's try after 6 s, and the next is too late: 161 runs in 500 of `cut-beside-refused-calls`. At 4 s and at 30 s none failed.

**Tests.** `known_bugs.211-seed_*`, which are expected to fail.

**Attempt to break the fix of the short list.** 439 real jobs with about 2,900 faults, aimed at an agent that wakes without a quorum, gave no wrong list and no hang. They did not reproduce the seed's held-up report.
An agent that wakes behind a one-way cut to its only ally is told a timeout after it wakes, as it was before.

**Of 1,000,000 fresh mixed seeds at 1e597f6, seven broke a rule,** each just as it does at dd3a727. None named a healthy host. Five are late news ([bug 142](142-rare-late-news.md)).

- In 3061707999, at 10 s, a list lacks a lost rank, with no pause. Rank 7 crashes, its agent reports a broken link, and its host loses power before it has seen the crash. Then four of the other five agents are killed.
  The last has no quorum, and rules alone 0.35 s later, on that old report. Its processes can't regroup, but their list lacks that host.
  **Mended** by [the rule for lists](../100-who-is-in-a-list.md): an agent that rules alone waits for a fresh answer, or the timeout, from each agent that it would keep, whether it was paused or not.
- In 2978813106, at 2 s and signed, a machine freezes for 1.988 s, a launcher is stopped, and a majority is refused. See below.

## A dead link cost both its ends

In 2978813106 the end that was to stay was paused in its ballot. The other told its process `excluded`, ahead of the decision. The third host's word for the paused one then lapsed, so the ballot named that one, and the third was left without a quorum.

**Fix.** An agent that tells its processes that they are out also gives itself up in its report, which voids its complaints. `sim.end-of-a-dead-link-stops-in-its-ballot` failed in 5 runs of 2,000 before, and in none of 10,000 since.

A ballot that already had its value could still name the other end, if its leader was paused before it had sent that. Now an agent that has promised does not tell its processes that they are out, unless it has accepted a value.
`sim.ballot-has-named-the-other-end` failed in 829 runs of 1,000 before. The cost is that such an end's news waits for a paused majority, as [all others' does](185-crash-beside-paused-agents.md) once a ballot has begun.

## The simulator's own mistakes

| Seeds | What the checker said | Why Relay was right | Test |
|---|---|---|---|
| 122016166, 911013475 | A majority was refused | The leader was cut off while its succession was accepted, so the rest had to adopt it. In that generation of two, the leader wins the tie. The other host sees the same whether it has gone on, or was refused and said a farewell that the cut swallowed. The checker counted that farewell. The job does end, with two of three hosts connected | `sim.leader-is-cut-off-with-its-succession` |
| 8100134648 | A minority regrouped | A quorum had accepted a ruling, and its proposer had nobody left to tell. The checker now counts the votes too | `sim.unannounced_decision` |
| 8100006843, 8100090364, 8100037005 | The job outgrew its launch | Heirs get the seats that an interim holds for the lost, which were counted twice | `sim.heirs-beside-an-unlisted-loss` |
| 8100277564 | An empty list | A node that was in an interim only for its applicant had left. A real process has the interim's seats in its list | `sim.waiting_node_leaves` |
| 8100091322 | Late news | An order to evict lay with a paused agent. That was allowed only if that agent heard the decision before any process did | `sim.order-lies-with-a-paused-agent` |

## The decision lies with a paused agent

Found by an attempt to break the fix of [bug 1522](1522-decision-stops-at-a-dead-link.md), on real sockets, in 6 of 6 runs. The leader is lost while it tells its decision, and the one agent that got it is paused.
The other has accepted that value, but does not know that it was decided. It counts four hosts, is refused as a minority, and leaves. The two were a quorum of the three that counted.

**Fix.** An agent that has accepted a value by which its side would be a quorum asks each of that side for the decision, and refuses the regroup only once all have answered or timed out. A refusal thus waits for a paused agent.
It takes a question of its own: in `tests/model/refusal.pml`, just any fresh word may have been sent before the decision was read.
`sim.decision-lies-with-a-paused-agent` failed in 149 of 4,000 runs before, and in none since. It runs without detours, which now bridge that story's dead link.

## The last sweep

At 51334fec, 2 of 300,000 fresh mixed seeds broke a rule: 200,000 at 30 s and signed, and 100,000 with `--departures`, half of those with `--state`. So did 2 of 240,000 of `troubled-ballots`. All four do so at 1ed929b2 too. No fix was tried.

| Seed | What happens | Cause, from the trace and by reading |
|---|---|---|
| 9400041398 | Five of eight agents are killed. One of the rest names a process that had been told 6 ms before, and had left | A third agent's word that it had gone came before its farewell. An agent waits for that only if it could make a quorum |
| 9503029834 | The first of two hosts decides a succession alone, and dies as a cut heals. The second would win the tie in the new generation, and is refused | It never hears the decision, and in the old one it is a minority. It has accepted the proposal, so it could have known |
| 9400127350 | An evicted host names those that have finished | [Bug 1340](1340-evicted-host-misses-the-farewell.md) |
| 9501099012 | News is 0.1 s late beside three pauses | Leaders outbid each other: [bug 142](142-rare-late-news.md) |

## A minority names one that has just gone home

`fault.partition-among-128-nodes` failed in 4 of about 110 runs on real processes. Each time rank 127, on the smaller side, was told first and left, and most of that side were then told that it was lost.
We read that as the race of seed 9400041398: a third's word that it has gone comes before its farewell. No agent's log confirms it.

**Fix.** An agent without a quorum now waits for the farewell of any that others report as gone and not dead, or for its own connection to that one to end or time out.
The test then passed in 41 of 41 runs, which at that rate does not prove the cause. It failed in none of 14 runs at cd9029cf, so the bug may have become more likely since.
