# Bug 112: a deaf link is told late beside cuts, or if it was idle (partly open)

**Found by** someone attacking the fix of bug 64.

**How it showed.** The fix of bug 64 caused it. With the defaults, a cut of 3 s every 48 s put off `broken_link` from 63 s to 796 s.

**Cause.** Any lateness of the host, however short, started the wait of twice the timeout plus 2 s afresh.

**Fix.** The wait runs on. If the host was late during it, three retries must also have failed while it was not. A retry counts once
the agent has had time to notice a cut, a fifth of the timeout or 3 s, and only one in that time.

| Seconds until `broken_link` | Before 64's fix | With it | Now |
|---|---|---|---|
| Timeout 30 s, a cut of 3 s every 48 s, or of 2 s every 22 s | 63 | 796 | 63 |
| Timeout 10 s over UCX, a cut of 2 s every 12 s | 25 | 327 | 25 |
| Timeout 4 s, a cut of 1.5 s every 7.5 s | 17 | 131 | 20, and 43 in another run |

**Tests.** `Watched.AShortCutBetweenItsRetriesDoesNotPutOffTheVerdict` and `Watched.FrequentShortCutsDoNotHideIt` fail without the fix.

**What is left** is the cost of not failing a healthy job. To its sender, a link whose every retry met a cut looks just like a deaf one.

- If cuts cover the early retries, the verdict waits for three more. From Linux 6.15 they take about 10 s, or 0.6 timeouts if that is more,
  so that two cuts of 5 s at a timeout of 10 s put the news off only from 22 s to 24 s. Before, they are up to two minutes apart. A host that is
  nearly always late hides the link for ten times the wait. `known_bugs.112-deaf_link_beside_cuts_told_late` shows three cuts.
- The wait of an idle link begins when it next sends or probes: one first used 24 s after it went deaf is told after 85 s, and was after 61 s.
  Counting the idle time is what let one cut fail an epoch. One that stays idle took six probes, 184 s. An unanswered probe is now repeated
  four times in a timeout (`cluster.DeafLinks.AnIdleLinkAsksSixTimesWithinThePatience`), so it is at most one timeout late. To probe every idle link
  that often would close the gap, at ten times the packets, for links that hold nothing up.
- By reading: Relay can't see the retries of UCX's own transports. If only they fail, each cut starts that wait afresh, until UCX or the kernel gives up.

Stopping the clock during a cut would not do: the gaps between cuts would add up, although no retry fell into any of them.

**Attempt to break it.** A deaf link beside short cuts was told after 63, 63 and 25 s (UCX), as before 64's fix. As is
known, it took 43 s instead of 17 at a timeout of 4 s, and 85 instead of 61 if idle at first. Seven other cases were
within 1 s of the times before that fix.

Beside two cuts it is told after 24.3 s. Probes that were repeated ten times in a timeout let the kernel end an idle link in a cut, which was [bug 167](167-probes-ended-an-idle-link.md).

**Idle links probe sooner.** The first probe now leaves after a quarter of the timeout, so a link that stays idle is at most that late: 9 s in place of 31 at the default. That costs four times the packets on idle links.
It is no sooner than 5 s, since each probe is a chance for [bug 352](352-heavy-loss-names-a-host.md). To count the idle time too would close the gap, but could fail a link early.

**And every 2 or 3 s,** from a timeout of 20 s on. A link that stays idle was told after 63.4 to 69.5 s in five runs at the default, and now after 62.9 to 64.1 s, where one in use takes 63.
A shorter idle time alone gave 62.7 to 67.7 s: after any probe, Linux waits for the interval between unanswered ones, which bug 167 keeps long. So each look at an idle link now starts that timer anew.
That costs two system calls a second for each idle link, and four times the probes, both only while the process calls `advance`. At shorter timeouts, where few tries fit into the wait, an idle link is still up to 5 s late.

**No fix is possible beside cuts.** In one run a link is deaf, and cuts cover its retries. In another it is sound, and the same cuts cover them. The same packets are lost in both, and the second must never be told.
They differ only from the first retry that meets no cut.

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md), so a deaf one is replaced, and there is nothing to tell. The tests are `cluster.cuts.DeafLink` and `cluster.cuts.RepeatedCuts`.
