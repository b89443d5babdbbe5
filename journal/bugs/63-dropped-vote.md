# Bug 63: a host whose processes had died gave up its vote

**Found by** the review of commit 149963b that made the first list of bugs.

An agent left as soon as any other waited for a replacement, so that its launcher could be started again. `relay run` left once it had dismissed its spares. And wherever `SLURM_JOB_ID` was set, an agent left at once.

**Fix.** An agent makes way only if the rest are a quorum without it and without every other that has no process. One that is about to be named stays until the ruling is decided.
In a job of three nodes or more, `relay run` stays for its vote after a dismissal too, so it may now outlast its spares for as long as the survivors take to regroup or end.
An agent beside the processes never makes way, since nobody can start it again. Under Slurm it stays unless Slurm can find it: so it does under Open MPI's `mpirun`, whose daemon keeps the step alive, and as an orphan outside Slurm's control groups.

**Tests.** `Membership.AnAgentMakesWayForItsReplacementOnlyIfTheRestAreAQuorumWithoutIt`, `Membership.AnAgentThatNobodyCanStartAgainMakesNoWay`, `SideProcess.*`,
`test_a_node_keeps_its_vote_when_its_replacements_are_ended` in `launcher.test_recovery`, and `test_a_host_whose_processes_died_still_votes` in `tests/site/slurm_losses_test.py`.

**Given up,** in two cases where the agent must end, and so can cast no vote. `known_bugs.63-replaced_node_drops_its_vote` shows the second.

- In a step's control group, Slurm kills it with the host's last task. To leave is the best that it can do, since one that is killed counts against the survivors.
- A launcher that has made way does not count in a later cut. To stay would keep it from being started again, which is what the others are waiting for.
  It could leave a detached agent behind, but whatever restarts a container or a job step kills that too, and it would then count against the survivors without any further fault.

Nor can the others count a vote for one that has gone. After a cut neither side knows what the other counts, so the vote would have to be given to one of them beforehand, and the cut may isolate just that one.
That is what the rule for a tie already does for the lowest.
Take three nodes, of which the first has left, and the third hears nothing more from the second. In one run the second is dead, and in the other it is behind a cut and, being the lower, goes on.
The third would have to go on in the first run, and must not in the second.

**Tried: never to make way.** The case's survivor then goes on. But the others wait their whole 8 s for a replacement that can't be started, and regroup without it.
The same kill just after that regroup is refused as before, with "only 1 of 2 nodes". So the risk only moves, and `--replacement-wait` no longer works for a launcher. It was not kept.

**Left to try.** The third can tell those runs apart if the second's agent was killed on a host that still answers, as in the case here, since it sees the connection close. A killed agent could then stop counting, like one that left.
But it may have voted for a succession before it died that the survivor has not heard of, so that is safe only if every other agent is heard from or has said farewell. It changes the rule for a quorum, and was not built.

**Attempt to break it.** Of the first fix: the three scripts without Slurm pass, and no drawn job refused a rightful side.

Of the second: its four scripts pass, and the case that is left still shows. Beyond that it was only read, and not run under a real Slurm. Nothing was found.

**Open.** What is left needs `--replacement-wait`, or Slurm's killing of an agent, and then a second host's loss. The survivor can't tell that from a cut, so a refusal is the safe answer. Its case is `tests/known_bugs/launcher/replaced_node_drops_its_vote.sh`.
