# Bug 1792: the chosen end of a dead path holds the last copy of a commit

**Found by** [the promise check with detours](../verification/promises-with-detours.md), in 1 job of 315.

**How it shows.** Of six hosts with the default two copies, nobody can bridge 1 and 2. All processes of hosts 0 and 4 die before that path times out.
One ruling names them and host 2, which holds the last copy of some of their parts. The program is told that the commit is gone, and the job ends. If host 1 is lost instead, the commit is restored.
It also shows on four hosts with one copy and one death, and at the default timeout. The deaths are told only with the ruling.

More hosts are lost than the copies cover, and nothing is restored wrongly. But Relay had a choice, and made the one that loses the commit.

**Cause.** By reading, `ends_to_drop` in `src/membership/blame.cpp` weighs each end by its own report: whether it holds state, and whether it has lost processes itself.
It does not know whose copies an end holds, so deaths on other hosts don't count. Here the two ends cost the same, and the higher goes.

**It is old.** Commit 08f545a7 has it too. That has no detours, so one dead path between hosts 1 and 2 is enough: it named host 2 and lost the commit in 2 runs of 2, and kept it when host 1 was cut off instead.
With all five dead paths of the case, it names both hosts and loses the commit, which the case reports as another end.

**Fix.** After a commit, each process tells its agent its partners: the ranks with which it shares copies or parity. An end of a dead path adds their agents to its report.
An end costs more than any number of others if, with it, more of its partners would be lost than there are copies. That counts deaths, hosts that are named anyway, and the ends chosen for other paths.

| Option | Why not |
|---|---|
| Rule on the deaths first, and on the path once their copies have been made again | A restore needs the dead path. |
| Have the agent work out the placement | It does not know whether parts were large enough for parity, and membership would depend on `src/state`. |
| Have every agent report its partners | Reports that are alike travel as one. Among 1,000 hosts there would be 333 kinds after every crash. |
| Report only how many partners are lost | It misses three dead paths whose chosen ends are all of one group. |

**An end that would be stranded.** The outside check then found that the end which stayed could depend on a third whose processes had all died. That third leaves at the regroup, so the job lost both ends: in 6 runs of 8 of one case.
An end now also reports to whom it has needed a third. If that is every host that stays, it costs nothing, like a host without processes. A host that awaits a replacement counts as staying.
That kept the commit in 7 runs of 8 in which the only third died close to the timeout. In the eighth it died just after the ruling. So of ends that are otherwise alike, the one with more detours now goes, which kept it in 4 runs of 4, two of them with the death after the ruling.

Since [entry 2742](../2742-a-bridge-outlasts-its-processes.md) a third whose processes have died stays, so only one that is named strands an end.

**What stays.** A restore that keeps its commit spreads new copies over all hosts, so until the next commit any host counts as a partner. So it does for an end whose agent is paused.
The ends of several paths are chosen one after another, with no search. The deaths are still told only with the ruling.

The first case of this bug could keep the commit with neither end: once host 1 was named, only the hosts without processes could have bridged host 2 and the rest.
In the test, a host that stays does.

**Tests.** `test_the_end_that_holds_the_last_copy_stays` and the next in `launcher.test_dead_paths`, and the cases of `unit/membership/blame_test.cpp` that have copies.
