# Bug 76: other seeds of the simulator broke its rules

**Found by** the review of commit 149963b that made the first list of bugs, with fresh seeds of the simulator.

A seed replays only on one commit, so the causes were mended and not the seeds.

| Cause | Fix | Test |
|---|---|---|
| A named node that left counted against the quorum | Once the decision has named it, its farewell counts as any other | `sim.named_node_leaves` |
| With equal votes, blame fell on the side with fewer agents, though that was the quorum | If the first choice leaves no quorum, only votes and the lowest agent count | `Blame.SparesTheHalfWithTheLowestRankThoughThatHasFewerAgents` |
| A healthy agent was dropped for a stale `done` | What each has told its processes is compared instead: see bug 60 | None of its own |
| A link that could not be made to a paused node was ruled `broken_link` before its complaint was out | Its agent has doubts until the other has reported | None of its own |
| The checker overflowed if no agent had raised an alarm | It takes the time of the news | |

**A link that can't be made to a node whose agent is paused** was reported only when that woke, as seed 522013346 once showed.
If the calls are refused, [bug 77](77-crash-under-a-paused-agent.md)'s fix now names the process that was called: after 6.5 s at a timeout of 4 s. `launcher.test_paused_host` has the test.

**Open,** if a firewall drops them in silence. A paused process whose queue of calls is full ignores them in just that way, and P5 forbids naming it. Only its agent can tell those runs apart.
`known_bugs.76-unmade_link_to_a_paused_launcher` shows it.

**Attempt to break it.** Of the 15 known seeds, 12 pass, 69's two failed until that was mended, and 2409596513 did not end within 20 s.

The checker now holds a cut to be harmless for the documents' five sixths of the timeout, or 2 s less than it if that is shorter, and never for less than half.
Beside a firewall that refuses calls, only TCP's next try can end that silence, so 5 of 20,000 seeds of `troubled-ballots` named a host at a timeout of 10 s. That is [no longer excused](../1523-which-excuses-stay.md).
