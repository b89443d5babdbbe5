# The tests that changed with the mends of hangs and limits

This is by a model that wrote none of the changes, and that read, but did not run, those to `tests/` and `tools/chaos` from 711d4c15 to eff2133a.

| Test | What changed | Verdict |
|---|---|---|
| The simulator's check of hosts that are taken along | It moved to `bridge_checker`, goes by the time of each notice, and allows for a paused agent's old report. | **Looser.** The pause is a new excuse, added after false alarms, and a new host no longer counts as a third. A host whose ranks all call `leave()` now counts as one that stays, so being parted from it is reason enough. As strict: have `may_stay` exclude it. At first one leaving rank also made a leaver, which is mended. |
| The simulator's check of votes | A vacated agent may keep its vote while it may be the only bridge. | **A new excuse, required** by bug 2632. At first any parted pair earned it. Now the agent must not have long been cut off from either end. |
| `Handlers.AtTheCap...` | The bound is 192 KiB larger. | **Looser, and required** by the scratch file of issue 70. It is still exact, and the heap is held to it. |
| Tests that expect `overflow`, or a wait at the cap | They run without a disk. | As strict. With one, `BeyondTheCap.*` demand `done`. |
| Five tests that must keep under a cap, and `RandomPrograms` | At first nothing, so the scratch file would have hidden a breach, and no random program met `overflow`. | Now as strict: after this reading, they run without a disk too. |
| `Backlog` | What was refused must now go beyond the ring, exactly then. | Issue 70 asks for that. As strict. |
| `Standstill.NotWhileOneSpins...`, `LoggedFinishBesideALoop` | Those who finish begin the epoch afterwards. | Outdated by bug 38: the old programs are now misuse, which a new test demands. The waits and assertions are the same. |
| `Fence.test_a_commit_that_a_restore_has_ruled_out...` | The second job stays alive. | Outdated by bug 2634. At first the old story ran nowhere. It is back, with its new outcome. |
| `EarlierJobs.test_the_phases_of_all_stages...` | A lone new name is refused. | Outdated: it expected bug 2628. |
| `Blame.FallsOnTheEnd...` | The third must have gone, and not only have lost its processes. | Outdated by bug 2632. Still exact. |
| Scripted peers of the agents' unit tests, `HalfDone`, the tables' unit tests | They follow new messages and signatures. | The same assertions. |
| `kmer.inputs`, `kmer.recovery`, `packaging.pip`, `test_shortage.py` | htslib's line comes exactly twice. The others demand more. | As strict, or stricter. |
| The simulator's seeds, thirds and `state_checker` | Seed 1874 is back, two sweeps are longer, bridges count as thirds, and fewer leavers are skipped. | Stricter. |
| Seeds of open bugs | Most keep their faults through many runs, and fail if none shows the bug. | Stricter. Three are still single runs that may stay away, one of them with new delays. |
| The cases of bugs 38, 1303, 2637 and 2638 | Each shows a form that is still open. | Right, and the mended forms have tests that must pass. At first the closed plugin had no case, and it is back. |
| The deleted case of bug 2610 | Replaced by `fault.own_work`. | At first that removed no file. Now removals outlast five limits. |
| The deleted cases of bugs 2601, 2612 and 2623 | Replaced by unit tests, and for 2612 by a file in the record's place. | **Narrower.** They test the cause, but no job has millions of slices, a full disk or those parts. |
| The deleted cases of bugs 1107, 1546, 1547, 2302, 2600, 2603, 2604, 2609, 2611, 2615 to 2622, 2624 to 2629, 2632 to 2634, and 2640 to 2642 | Each has a test that must pass. | Covered. The tests named for bug 2633 have at most seven hosts, though its row also had a form above 32. |
| All else | Only additions, and where `relay-chaos` may write. | No time limit rose, and no sweep got shorter. |
