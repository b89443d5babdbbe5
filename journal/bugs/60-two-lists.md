# Bug 60: survivors that went on together held different lists

**Found by** the review of commit 149963b that made the first list of bugs.

Or they held one without a crashed rank, or differed in the reason.

**Causes.** There were three.

1. An agent whose kernel answered, and that said nothing for 0.6 s, was taken to be paused. It might be running, with its report stuck in a stalled connection.
2. While most agents were paused, the rest gave their processes a ruling of their own. The decision could differ, and they went on all the same.
3. Agents without a quorum each ruled alone, and could go on together under `allow_minority`.

**Fix.**

1. A leader does without a vote only after a roll call. A running agent whose writes are stuck answers that on the connection that it accepted, and is then waited for, until it is heard or times out.
2. Agents that stay, and are a quorum with the paused, tell only the decision.
3. Without a quorum the lowest agent rules first and reports its ruling, and the others adopt it. Whoever was told something else all the same, in the list, the reason or the outcomes, does not go on with them.

**Cost.** *News now waits while those that run are no quorum without the paused*, where it took 5 s. A pause limit ends that wait. Beside a paused minority it is as prompt as before.
On a side without a quorum it may come 0.15 s later. The agents' protocol has two more messages, and reports have more fields.

**Why no fix could keep the old deadline.** A paused agent may know of an exit. The running ones can't learn of it, and can't bind a quorum that they are no part of: it may wake while they are paused or cut off, and
decide without them. Then either they go on with another list, or healthy nodes are evicted. So the simulator's limit of 5 s (`delay_checker.cpp`) now applies only to those that need no decision, and
`check_same_verdict` demands one list and one reason of all that go on together, with no exception.
Two scenarios of `relay-chaos` held the old deadline too. `agent-stopped-on-most-beside-crash` now demands that nobody is told during the pause. So does `agent-stopped-first-beside-cut`, where one node of four is cut
off and the lowest is paused. `agent-stopped-beside-cut` keeps the prompt news, with the second node paused.

**Tests.** `sim.crashes-in-a-glitch_4` and `_30`, `sim.crashes-beside-a-paused-majority_4` and `_30`.

**Left.** A list that is decided beside a paused minority still lacks exits on the paused nodes, which only their agents can know: that is bug 77. The wait beside a paused majority is [bug 185](185-crash-beside-paused-agents.md).

**Attempt to break it.** Both scripts pass, and so did the plan for differing reasons, twice. 64 drawn jobs (1,140 faults) and over 150,000 simulated runs gave no wrong list.

**Review of the changed tests.** The three scenarios of `relay-chaos` were found to be changed no more than the fix needs. The simulator's allowance for a wait was needed, but a little too wide.
To narrow it was tried and undone: the checker counts no agent that is ever cut off from the teller, so it then faulted right waits, as in seed 74 of `sim.crash_at_every_step`,
where the cut came after the news. It should count those, and can then be narrowed.
The cost is wider than it sounds: in a job of two launchers, a stopped first launcher holds back
all news until it wakes or passes the pause limit.

A second review traced seeds 74, 759 and 4979, and agreed that those waits are right. It also found that, as it stands, late news beside both a cut and a paused minority went unchecked.
The allowance now covers only the pause of an agent on the teller's side, if that side is a quorum and those of it that ran since the first alarm are none. A cut counts only if it began before the waking.
