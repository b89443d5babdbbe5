# Bug 63: a host whose processes had died gave up its vote

An agent left as soon as any other waited for a replacement, so that its launcher could be started again. And `relay run` left once it had dismissed its spares.

**Fix.** An agent makes way only if the rest are a quorum without it and without every other that has no process. One that is about to be named stays until the ruling is decided.
In a job of three nodes or more, `relay run` stays for its vote after a dismissal too, so it may now outlast its spares for as long as the survivors take to regroup or end.

**Tests.** `Membership.AnAgentMakesWayForItsReplacementOnlyIfTheRestAreAQuorumWithoutIt`, and `test_a_node_keeps_its_vote_when_its_replacements_are_ended` in `launcher.test_recovery`.

**Still open.** An agent that has made way does not count in a cut that comes later. To keep it would keep its launcher from being started again, which is what the others are waiting for.
Under Slurm an agent still leaves at once: if it stayed and were killed, it would count against the survivors.

**Attempt to break it.** The three scripts without Slurm pass, and no drawn job refused a rightful side. The one with Slurm still shows.
