# Fault tests and checkers that changed when links began to heal

A model that wrote none of the code read the changes from commit 08f545a7 to 3d519a32. It asked whether each test demands as much as before, and the new promise where that has changed.
It built and ran nothing, so the edits below are untried. Of the tests of state and of launching, it read only those about dead paths and evictions, and those in the last table.

## Less strict than before

| | Where | What is no longer demanded | The smallest edit |
|---|---|---|---|
| 1 | The simulator's `DelayChecker::due_without_a_third` | Any agent's wait for a paused third excuses late news to every rank. If five hosts split into three and two, and one of the two is paused, the three may now be told as late as the pause ends. Only the minority has cause to wait. | Count `end_of_wait_for_a_third(agent)` only for the told rank's own agent, and for those from which no outage then separates it. |
| 2 | `Congestion` in `stalls_test.py` | The faults lasted 20 s, which is five timeouts. Now the job is stopped at the first dropped packet. It must finish under the faults, which is new, but a host that is named for lasting loss goes unseen. | Sleep for 20 s after `wait_for_a_match`. |
| 3 | `BadPort` in `stalls_test.py` | The tests that it replaces had a timeout of 2 s, and ran until the verdict. It has 10 s, and stops at the first dropped packet, so the timeout need never pass. | Give it 2 s again, and sleep for three timeouts after `wait_for_a_match`. If it then fails, that is a fault of the product. |
| 4 | The simulator's older dead links | A third now bridges them, so they seldom reach the choice of an end. Most stories got a twin with `--most-thirds 0`. The seeds `applicant_with_a_dead_link` and `woken_end_of_a_dead_link` did not. Nor did the stories `flaky-hosts-among-120`, `faults-among-40`, `faults-beside-a-paused-majority`, `faults-in-empty-epochs` and `only-replacements-are-left`. The twin of `troubled-ballots` has a third of its seeds, and that of `silence-among-100` one of its four dead links. | Add twins, first for the two seeds and `flaky-hosts-among-120`. |
| 5 | `ShrunkWindow` in `stalls_test.py` | The sender that computes gave way to one that is paused. They differ, since the first one's control thread runs and can report a peer. No script gives the order `compute` any more. | Add a third test, whose context orders `compute` and then withdraws it. |

## The new promise is not demanded

| | Where | What passes | The smallest edit |
|---|---|---|---|
| 6 | Bug 64's successors | Its case was a deaf link on an old kernel. `ShortCutsOnAnOldKernel` heals the link before the end, and passed while the bug was open. `DeafLink` runs on today's kernel. | Move the former's `assert_finishes()` into its `with` block. |
| 7 | relay-chaos's `Trial::reject` | It still logs a breakage, so the checker excuses `broken_link` over TCP beside every firewall that answers. | Call `spoil_a_connection` in place of the outer `inflict`. |
| 8 | relay-chaos's checker | Either end of any cut may be named. The scripted `dead-link*` scenarios forbid that themselves, but the random `kill_link` does not. | `Losses` should leave out a cut while a third, whose agent runs, reaches both ends. |
| 9 | Bug 1524's successor | Its case reset only the connections of one process's port. `ResettingHost` resets all of that host's, and expects a name. No test has lasting resets at one port. | Give `BadPort` a case that rejects with a reset. |

The simulator demands a wait for a paused third only while every third is paused. That leaves room for [bug 1771](../bugs/1771-only-a-paused-host-reaches-it.md), which has a row and a case.
Row 211 still lists the decision that lies with a paused host, although that seed is now a test that must pass.

## Mended in the simulator

| | What was done | What it showed |
|---|---|---|
| 1 | A wait for a paused third excuses only the ranks that no outage separates from the waiting agent when the wait ends. | No fixed seed needed the wider excuse. |
| 4 | The two seeds and the five stories have twins with `--most-thirds 0`. Those of `troubled-ballots` and `silence-among-100` are still smaller. | Seed 1874 of `faults-beside-a-paused-majority` is told 0.7 s late, with either checker. It is a case of [bug 142](../bugs/142-rare-late-news.md), and the twin runs the other 2,999. |

Row 211 no longer lists the decision that lies with a paused host.

## As strict, or following the new promise

| Where | Why |
|---|---|
| `dead-link`, `dead-link-one-way`, `reset-connection` and `damaged-frame` in relay-chaos | No epoch may fail, and a dead link never heals before the job ends. A reset or damage is no longer logged as an excuse. Over UCX they demand what they did. `dead-link-without-a-third` has the old check of the names. |
| The same in `tests/independent` | Any failure is a finding, and the spoilt packet is counted. `settle_any_way` no longer accepts `broken_link`. |
| `OnlySmallPackets`, `FaultFromTheStart` and `DeafLink` | The first two keep their timeout, and allow no `broken_link` before the name. The last must finish while the old connections stay deaf. |
| `DeadLinks` in `test_short_start.py`, and `test_eviction.py` | The old pairs must now cost nobody. The tests that expect names have faults that no third can bridge. At the start, the bad hosts now reach nobody, so the harder choices are left to the unit tests of `HostSelection`. |
| The simulator's rule of accuracy | Time in which a running third reached both ends no longer excuses a name. One outage is new: that of a newcomer whose direct calls were refused, when no third bridges it. |
| `goes_in_place_of` in the simulator | It widens the excuse of bugs 76 and 77 to the end that has notice, which is now named in the sleeper's place. The wait is the same. |
| The unit tests of the gateway, the dialer and the UCX stream | They follow the new header and calls. A rig that can resume skips `check_bounds`, and `resumption_test.cpp` checks the kernel's bytes itself. |
| The tests of `DeafnessWatch` and `CongestionWatch` | That code is gone. `StallDetector` and `Resumption` have tests of their own. |
| Rows 68, 73, 112, 268 and 1503 | `FullQueues`, `DeafLink`, `RepeatedCuts`, `ShrunkWindow` and `test_dead_paths.py` meet their faults and must pass. |
| Rows 63, 258, 300 and 1302 | They are now limits, and have no case. |

## What an earlier reading had found

| Finding | Now |
|---|---|
| The expired order to evict was not forced, so its test could not fail. | Mended. |
| `assert_refused` did not give `--force`. | Mended. |
| `count_slices` did not check the number of keys. | Mended. |
| The client of the state's random faults used neither `State::run` nor rounds, and always had a name. | Mostly mended. Its body in `State::run` is empty, so only the commit meets faults there. The state simulator's later jobs still resume from any commit, and meet no refusal. |
| `hold_nothing` meets a second folder with only a copied claim, and no longer its own with a first state. | Unchanged. |
| The cases of bugs 1303 and 1503 had no equal. | The first is back, and the second is in `test_dead_paths.py`. |

## What was mended afterwards

This part is by the model that made the edits. Each changed test ran at least three times, on a busy machine.

| Finding | Now |
|---|---|
| 2 | The faults of `Congestion` last five timeouts, and the job must then finish under them. |
| 3 | The faults of `BadPort` last three timeouts of 2 s. The port that takes only small packets then had its process named in 5 runs of 35, which is [bug 1752](../bugs/1752-a-port-that-takes-only-small-packets.md). It also fails at 10 s, so that test is now the bug's case. |
| 5 | `ShrunkWindow` has a sender that computes again. |
| 6 | `ShortCutsOnAnOldKernel` must finish while the old connections stay deaf. |
| 7 | `Trial::reject` logs a breakage only over UCX. Its six scenarios pass, and so did 40 random jobs whose faults were all rejections wherever they could be. |
| 9 | `BadPort` has lasting resets of the large packets to a port, and of those from it. Bug 1524's case also reset the calls that the process made itself, which these two leave alone. |

These edits leave findings 1, 4 and 8 as they were.
