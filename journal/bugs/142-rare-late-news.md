# Bug 142: news was late in rare overlaps of faults (a little is open)

**Found by** outside checks against the promises, for one case at commit 32bd2e9 and one at 3bbd24f, and the simulator for others. Who found the first was not recorded.

| How it showed | Cause and fix | Test |
|---|---|---|
| The two ends of a dead link duelled for ballots for 36 s | Each takes the other for the one that goes, so neither waited in `Paxos::turn`. One that is outbid twice running by the same agent now gives that one time for a ballot | `Paxos.TheEndsOfADeadLinkDoNotOutbidEachOtherForEver` |
| All waited a timeout for an agent's doubts of one that they knew to be dead | Its close had not reached that agent. A report now says which agents ended without a farewell. Nobody doubts those, and the next generation starts with that knowledge | `AgentAmongPeers.HasNoDoubtsOfOneThatAnotherSawDie`, `.RemembersADeathThatTheSuccessionHasMissed` |
| A host whose peers died while it was paused was told a timeout after it woke | For a connection that was reset during a pause, the clock began on waking. It now runs from the connection's last sign of life, and the agent has 1.5 s to call again | `Detector.WhatBrokeEarlyInALongPauseNeedsNoSecondTimeout` |
| The same, if its socket was full | It answered a roll call from the dead, which turned the close that was on its way into a reset. It answers none for 0.1 s after it wakes | `Detector.AnswersNoRollCallThatMayHaveWaitedForItToWake` |
| The same, if the others had ruled and left | A farewell that was repeated came without the ruling | `AgentAmongPeers.RepeatsTheRulingWithItsFarewell` |
| At a timeout of 30 s, a peer that took no writes was found after 33 s | The clock began with the first new call, a keepalive interval after the write. It now begins a second after the write at the latest | `Detector.APeerThatTakesNoWritesIsFoundSoonAfterALongTimeout` |
| ... and up to 9 s late, if a stranger took a call at the last moment | That call counts for 1.5 s, unless the peer has spoken within the timeout | `Detector.AStrangerThatTakesACallAtTheLastMomentBarelyDelaysTheNews` |
| A peer that had ended in a cut had a second timeout | The peer's last words came late, and a stranger had its port, which together passed for an answer. Not if a close came with them | `Detector.NorDoesOneBesideLastWordsThatComeLate` |
| Behind a one-way firewall, a peer died just before it could say that it had timed out, and had a second timeout | One that said for half the timeout that it was held up, whose connection has been dead for all of it and whose other is lost, has timed out | `Detector.APeerThatWasHeldUpAndEndsJustAsItTimesOutNeedsNoSecondTimeout` |
| A newcomer that had timed out was in the next generation, and had a second timeout | It had been forgotten. It is kept until the regroup is over | `AgentAmongPeers.RemembersATimeoutOfANewcomerThatTheSuccessionHasMissed` |
| An agent woke during a split, and waited a timeout for the other side | Nobody doubts an agent that has been given up | `AgentAmongPeers.NorOfOneThatAnotherHasGivenUp` |
| An agent died in a cut, and its kernel answered probes again after it | The time for which it could not be written to now runs from a second after its last answer, at the latest | `Detector.NorDoesAKernelThatAnswersAgainForAnAgentThatDiedInTheCut` |
| An agent woke to a broken connection in which a message had lain, and waited a whole timeout | To read the message counted as a sign of life. The kernel knows when it came | `Detector.NotEvenIfItsLastWordsAreReadOnWaking` |
| The two agents that knew of a new generation were paused and dead, and the rest waited for the paused one's vote | A newcomer had told them the succession, but only members were believed. One that a quorum decided is now taken from anyone in the job | `AgentAmongPeers.LearnsFromANewcomerWhatAQuorumHasDecided` |
| The running end of a dead link left with the vote that the quorum needed beside the paused end | It counts its own vote, and so waits 1.5 s for the decision | None of its own |

**Cost.** A report has one more field. A host that wakes into a new cut, with connections that have been broken for the timeout, names its peers after 1.5 s.

**A try that failed.** To make the loser of a duel wait as for any leader, longer with each round. It can't hear the winner's decision, so its news was 0.6 s late.

**The simulator's checker** allowed a second timeout after any trouble, for several cuts or one that heals. Now that is left for two cases, in which a timeout can't be spared.
An agent that ends before its connections are mended has died in silence. And an agent that was paused in a cut may have to make a new call: if some kernel takes it,
that may be a paused peer's, and to name it sooner would end a job whose hosts wake a few seconds apart. The second is wider than that, since it does not ask whether the call was taken.
With no allowance for it, about 1 seed in 5,000 was late at timeouts of 10 s and 30 s, before the fourth to seventh fixes above.

**The checker was wrong** about seed 70012560 at a timeout of 10 s, as judged by a reader who had not proposed the change. A process crashed under a paused agent, and the ruling waited for that agent, as the checker allows
([bug 77](77-crash-under-a-paused-agent.md)). Then other processes passed the pause limit, which ended the wait sooner. The checker took them to have been lost at the first alarm, and so wanted them named before they could be.
The first proposal allowed such a run the whole of the agent's pause. That was refused: with a planted delay of 10 s after the pause limit had struck, all three known seeds passed. Now the clock starts when the first of those processes passes the limit,
as it does at a crash, and the planted delay is caught in all three. `sim.pause_limit_ends_a_wait` keeps the seed.

**The simulator's listener was wrong** too. On waking it welcomed a caller whose time had run out, and then dropped it. The caller gave up its sound connection for that one, and a firewall barred the next (615009141, signed, at 10 s).
`Reception` puts such a caller off before it hears it, and the fake now does the same. A reader who had not written either change agreed with both. With a planted delay, the old checker and the new catch the same 185 seeds of 1,500.
The fake leaves out that `Reception` still hears a caller for 0.1 s past its time.

**So was the simulator's caller.** On waking it read a welcome, and not the reset behind it, and gave up its sound connection for the dead one (728012107, signed, at 30 s). `Channel::receive` reads on in the same call, and the fake now does too: `sim.hang_up_behind_a_welcome`.

**Given up.** These have been traced.

- An agent ends in a cut that heals. Until its close is sent again, its kernel answers probes and a stranger takes calls at its port, which without signing is just what a paused agent looks like. `known_bugs.142-seed_70008152` shows it, as does 544124023 at the same timeout.
- An agent raises the alarm for a timeout, and is paused before it says whose. The others have nobody to name until it wakes. The same holds for a crash whose report a cut held up until the pause. `known_bugs.142-seed_1677626766` shows the former.

Of 317,000 fresh seeds, 7 broke a rule, and each of those did so before these fixes too: 1 of 171,000 at a timeout of 4 s, 1 of 44,000 at 2 s, 2 of 42,000 at 10 s and 3 of 60,000 at 30 s. Four are [bug 211](211-rare-wrong-names-and-refusals.md).
Three mixed seeds are late news. 625068817, with taken ports, and 631007928 at 30 s are the first case above. So is 707000520 at 30 s. The news comes with TCP's next try, which at that timeout is about 20 s late.
In 633004479 at 10 s, by 0.1 s, neither end of a dead link can gather a quorum beside a paused host, and the agent that can gives their third round 2.8 s first.
In 725009713 at 10 s, by 1.1 s, it takes a leader longer to find that an agent is paused than the next in turn waits, so six rounds pass. Only a change to the turns of a ballot would mend these two, and none has been tried.

Of 1,000,000 fresh mixed seeds at ba473ba, four were late. Three of them pass at b42480d. Each was traced on both commits, and run on builds from between them, which narrows it to a group of fixes.
Which fix of a group it is, and the causes inside an agent, are by reading. No fix has been tried.

| Seed | Late by | Cause | From a recent fix? | Left to try |
|---|---|---|---|---|
| 1930086323, at 30 s | 19.7 s | The first case above. An agent is killed behind a dead link that heals, and a new one starts on its host. The news comes with TCP's next try | No | The ping of [bug 370](370-dead-agent-passes-for-paused.md), here too |
| 1677626766, at 30 s, signed | 296 s | The second case above. A cut of 29.97 s heals, and the host that was cut off times out on one of three peers. Its report names nobody while it has doubts, and 19 ms later it is paused for 300 s. The others hold ballots until it wakes. Then that peer is named | The gap is old, but [bug 280](280-one-lost-probe.md)'s probes lead this seed into it. Before, both sides timed out, and the paused host was named at once | Let a report with doubts say who has timed out so far, and use that if its agent is paused |
| 1833695697, at 4 s | 0.76 s | A process crashes and another host's launcher is stopped, with no cut. Two leaders are outbid before they find that it is paused, as in 725009713. The news takes 6.3 s, where it took 2.2 s | Yes: the proof of a pause that bug 370 or [371](371-full-socket-hides-a-death.md) asks for takes longer | Have the next in turn wait for as long as that proof may take |
| 2183920572, at 10 s | 0.1 s | A cut heals just at the timeout, another host loses power, and no side has a quorum. One agent waits for the decision of three that would be a quorum if they did not accuse each other. It rules 2.8 s later than before: 1 s, and probably three latencies that the cut has swollen | Yes: the wait of [bug 236](236-named-end-is-not-told-so.md) | Bound that wait, or skip it if the other side's reports show that it is split |

The last three are `known_bugs.142-seed_*`. The first has the cause of 70008152.

Those three were looked at again, and no fix was built, since none is plainly safe.

- In 1833695697 the paused agent's socket fills up during the inquiry. The proof then takes the second leader 2.4 s, and it is outbid after 2.3 s. It waits for a call and two probes, and the kernel sends no probe within a second of an answer.
  So either the proof must be weaker, which risks a short list, or the turns longer, which delays the news whenever it is the leader that is paused.
- In 2183920572 a shorter wait would bring back [bug 236](236-named-end-is-not-told-so.md) on a slow network, for 0.1 s.
- 1677626766 needs a change to what a report says.

With `--blocked-ports`, 5 mixed seeds of 15,000 are late at a timeout of 30 s, and 4 at 10 s, as they were before these fixes. In the two that have been traced, the agent whose calls are barred is paused,
and complains only when its calls have failed for half a timeout after it wakes. `known_bugs.142-seed_801001257` shows it. No fix has been tried.

**Left to try.** The end of a dead link that is to go may still leave with a vote that was needed, if the ballot takes over 2 s to find that an agent with full sockets is paused. That was seen once, on an earlier commit. It could stay until the decision, if its launcher may wait that long.
`142-dead_link_after_waking` shows late news on real sockets, in 2 runs of 5. All agents are paused while one host goes deaf to two others. That host is told 1.2 s after they wake, and the rest
a timeout after. By reading, the deaf host's first message overwrites the kernel's record of the last answer before the others have looked at it. They could take that host's own word that it has timed out. And a path that passes only empty packets is told a few seconds late: see bug 184.

A pause limit of 25 s was told after 44.6 s, at a timeout of 19.9 s, when another host's interface was down for 16.3 s from the second after the pause began. On an earlier commit it took 54.6 s. Each was run once, and not traced.
It is probably the cost of [bug 67](67-cut-and-pause-limit.md)'s fix, which starts the limit afresh after trouble on the path.

**Attempt to break it.** The two seeds that first showed it pass, as do 2,500 fresh ones of `troubled-ballots` at 30 s. On real sockets, a host whose peers died
while it was paused kept every promise. It was broken no further than is said above.

**Five more seeds,** of 1,000,000 at 1e597f6, are late, and are so at dd3a727 too. All are signed and have a pause; none was traced. At a timeout of 10 s, 2421412559 is 0.3 s late. At 2 s, 2978787657 is 1.7 s late,
2978766750 3.5 s, 2978827960 13.5 s and 2978816353 15.4 s. The last three have a freeze of 20 s, and the last has a case.

## Each seed, traced

| Seeds | Cause | Now |
|---|---|---|
| 1833695697, 2421412559; 245 and 882 of `paused-host-under-losses` | Leaders outbid each other while each proves a pause | Undone: to repeat a waiting proposal in jobs of any size mended these, but made three seeds of two other stories up to 1.1 s late |
| 143011764 | A minority waited for a farewell that could not have made it a quorum | Mended: `sim.no_farewell_could_make_a_quorum` |
| 1677626766, 2978827960 | An agent raises the alarm, and is paused before it says who has timed out | Not tried: it needs a new field in the report |
| 218116259 | The first of two is paused with the decision | [Bug 185](185-crash-beside-paused-agents.md) |
| 2978816353 | A link can't be made to a paused host | Bug 76 |
| 2978766750 | A machine thaws, and its paused peer's report probably waits for TCP's next try. The fake TCP has no limit on its back-off | Not tried |
| 8100242626 | A link can't be made to a paused host, and no end is named until that wakes | Bug 76 |
| 8200033892 | After two cuts, four of six hosts are left, and the lowest is paused. The other three are half without it, so their ballots fail | Of the kind of [bug 185](185-crash-beside-paused-agents.md) |
| 801001257 | An agent wakes behind a one-way firewall, and calls for half a timeout | Not tried |
| 7310031224 | Three cuts overlap, and the last complaint comes 0.6 s after the first | Not tried |

**On real hosts,** an independent record of 300 jobs had one late verdict, at the default timeout. A host was paused for 35 s, and from 1 s on all that it sent was dropped.
The others named it after 29 s, but it named them only after 58 s. Without the pause it took 32 s, and it was on time if both directions were cut. Only a host that is already excluded waits so.
By reading, the others' packets count as answers until they drop it, and its own pause is taken off the time for which it could not write. If it slept throughout, the detector's evidence on waking is that of
a cut in both directions which began at 28 s, and that one has to be outlasted. A host that ran for 50 ms in each second was just as late, though it had a write to go by. No fix has been tried.

Of 90,000 seeds of `faults-beside-a-paused-majority` at 30 s, unsigned, 12 were late, and three of those were traced. In 129689 and 128478 a launcher is killed while it is paused, and is named only a timeout later.
Probably its full sockets end in resets, which show no death. In 100686 a paused agent's connections are reset. No fix was tried.

**An agent whose connections are reset without end** has doubts for as long as that lasts, and a ruling waits for it. With resets every 150 ms on one of eight hosts, another's cut was told after 11.6 s at a timeout of 4 s, in one run of two.
That was so before detours as well. No fix was tried.

**Waits for a paused third.** Of 33,000 fresh runs with detours, two were told up to 3.3 s later than the checker allows: seed 2569617572 of `--scale mixed`, and 2569617725 of `thirds-come-and-go`.
By their traces, an agent waited for paused hosts that might have bridged a path. In the first the cut then healed, and in the second another third ran. The checker allows for neither, and was not changed.
Both are cases in `tests/known_bugs`.

**A crash beside pauses that follow each other.** Seed 1874 of `faults-beside-a-paused-majority` with `--most-thirds 0` is told 0.7 s later than the checker allows. It has no cut.
One agent is paused twice, and four ballots are begun before one is accepted, 6.2 s after the first pauses. The cause was not traced further. It is a case too.

**A cut that heals after the job has ended.** In seed 4044344462 of `--scale mixed --timeout 30 --signing all --departures --state`, a short timeout drops a host that is cut off for 29.4 s. The others finish and end.
That host is told at 53 s, which is 11.5 s late, when their kernels send the ruling again. Why its own timeout had not run out by then was not traced. It is a case too.

**Doubts that come and go on a side without a quorum.** At 2502eed7, seed 1733 of `--scale mixed --blocked-ports` tells one host 0.386 s late. A one-way firewall cuts off hosts 1 and 7, while packets are being lost.
Agent 7 has timed out on the other seven at 6.9 s. But it doubts agent 1 five times between 8.4 and 13.0 s, for up to half a second each. Each doubt starts its wait afresh: 0.6 s in `Membership::has_settled`, and then 1 s for the other side, whose calls still come.
The last doubt ends at 12.985 s, and it tells at 14.586. The checker allows 3.6 s for losses once, and not for each doubt. Only a host that is excluded waits so. That the doubts come from lost packets is by reading.

The cause is old. The build from before connections were kept has the same trace until 9.6 s, and then its last doubt ends at 10.9 s. Its draws differ since links now end in another order.
Later commits have moved them again, so the seed is no case. No fix was tried. The wait for the other side could run from the first ruling that was ready, if a doubt has changed nothing in it.

Of seeds 4,001 to 38,000 with those options, that earlier build had none late, and 2502eed7 had two. In both an agent wakes behind the firewall and calls for half a timeout, as in 801001257.
Seed 5122 is 1.1 s late. Seed 4621 is 0.1 s late, and the earlier build tells it within a millisecond of the same time. Why the checker passes that one was not traced.

**Leaders that take turns.** In seed 61 of `paused-host-under-losses` with `--timeout 3`, two agents overtook each other through six ballots, and the ruling took 10.9 s. Under packet loss a pause takes longer to prove than the other waits, and each ballot starts that proof afresh.
From the third ballot on, a leader now repeats its proposal meanwhile, as it always does in a large job. That seed then takes 3.6 s. Of 3,000 seeds, 2 are late where 5 were: 1984 and 2430, which were not traced.
