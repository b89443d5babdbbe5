# A bridge outlasts its processes

**Problem.** An agent left once its host had no member. If it was the only third of others' dead paths, that parted them: one SIGKILL among five hosts lost the commit ([bug 2632](bugs/2632-crash-at-the-only-bridge.md)).
So did `leave()` without a `Checkpoints`, and a drain of a bridge whose companions stayed behind.

| Option | Why not |
|---|---|
| Stay for one generation, and take along those that would be stranded | One crash would cost up to half of the hosts, although the launcher is healthy |
| Keep the agent in the electorate, without ranks | Its loss would fail a generation and name nobody. It would also count against the quorum for the rest of the job |
| Say farewell, and go on serving, as [leavers do for each other](2200-leavers-pass-on-farewells.md) | Peers send nothing to one that has gone, so it would never learn of a newcomer |
| **The roster lists it as a bridge, without a vote** | Chosen. It follows the generations as an applicant's agent does |

**The rule.** A vacant agent says no farewell while `objection_to_parting` has one against it. The succession lists it if no member could bridge that path, and keeps earlier bridges while any path is dead.
A dead path is known only once a large packet has met it, so a crashed host that has carried any first has the others [test their paths](2743-paths-are-tested-before-a-host-goes.md). Without that, a tester lost the commit in 13 runs of 13.
A listed bridge stays until a regroup drops it. At first it left once it had carried nothing for the timeout. A tester then lost a commit, since the program had loaded its input for longer than that, with no conveyor.

## Bridges that are vacated together

Each of two bridges would count on the other. So one that knows of a dead path first waits 0.4 s, in which the ends report theirs and the other says that it is vacant too.

- At first only the carrier waited. `tests/model/bridges.pml` showed two others leaving together after it.
- Then 2 of 300 runs of `the-bridges-lose-their-processes` still parted the job. The second bridge was vacated just after a regroup, which had cleared the reports. An agent now also waits if the generation before had dead paths.

**Cost.** Such a launcher stays until the job ends, and says so. Until it has gone, a supervisor does not start it again. A host whose processes have left keeps its vote until the next regroup.
Beside dead paths, any farewell comes 0.4 s later.

**What stays.** No test precedes a `leave()` without a `Checkpoints`, so paths that drop only large packets and have no link can hide that it is the only bridge. To kill that launcher parts the others, as the death of any only bridge does. Under `srun`, Slurm kills an agent with its host's last task, so there it must leave.
Beside a listed bridge, the drain of a host that bridges nothing may be refused, since the first reports of dead paths are judged at once.
