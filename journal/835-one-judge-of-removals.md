# Who decides that a live host goes before its timeout? Whoever draws the decision, from all reports

**The problem.** [An eviction or an early drop](191-not-standing-idle.md) was judged by one agent, from what it knew, and was final. [Bug 835](bugs/835-removals-lose-commits.md) has the ways in which that lost commits.

**The rule.** Both are requests in the reports, and can be taken back. `grant_removals` takes the smallest first, while a quorum, every commit and an heir remain.
Every agent computes that, and stops doubting those who would go. Only the ruling makes it so, or the succession for a request that comes after the ruling.

| Question | Options, weighed by reading | Choice |
|---|---|---|
| Where do granted hosts go before the decision? | Among the named, a live one would take itself for excluded, and might leave, on a grant that is then withdrawn. | Among those that the next ballot does not wait for, which is recomputed at each step. |
| Which reports are fresh? | The ballot's voters are known only after others have stopped waiting. A kernel's answer says nothing of a paused agent's processes. | While a request is open, all agents show that they run, as those with doubts do. One that stops may be lost, and its requests lapse. |
| How does a command get past a paused agent? | Trying the next leaves an order behind, which outlives a refusal. | It first sends a trial, which has no effect. One agent gets the order, which expires after 60 s. |

**Cost.** Reports are final only after an alarm, so a request fails the epoch even if it is then refused or withdrawn. That regroup is orderly, and loses nobody.
An agent therefore applies the same rule to what it knows before it asks. An eviction after the ruling is answered only when the survivors have come to their regroup.
