# The tests that changed with kept starts and budgets

This is by a model that wrote none of the changes, and that read, but did not run, those to `tests/` and `tools/chaos` from 54538ec7 to d90384b8.

| Test | What changed | Verdict |
|---|---|---|
| `RepairPlan.ALossCostsEachLink...` | The busiest link's bounds rose from 0.7 and 0.55 to 1.15 and 1.05. | **Looser, and required** by the narrow groups of issue 68. They are within 3% of the costs in journal 2401. |
| `DroppedHello.test_has_the_host_named_before_the_connection_is_deaf` | A look no longer has to see a back-off, which its author found all missed in 1 run of 30. More than two packets must be dropped. | **Slightly looser, without need.** The upper bound stays, but passes if the looks see nothing, and fresh calls can meet the count. As strict: keep both, and look ten times as often. That has since been done. |
| The simulator's checkers | A host that a bridge takes along counts as having notice. | **A new excuse, required** by issue 68. At first any recent cut earned it. After this reading, a leaver must really strand the host. Only unit and launcher tests check that the smaller side goes. |
| `Resuming.OrAQuestionToAGather` | It expects a refusal where it counted answers. | Another promise, as issue 68 asks: a loss after the commit drops the answers. At first any misuse in one process passed. Now as strict. |
| `Dialer.GivesABusyHost...` | The head start goes by the host's answers, and not by the job's size. | Issue 69 asks for that. At first it passed if no third was ever called. Now exact again. |
| `Thirds.ShareTheLoadOfManyPairs` | Replaced by `OneHost.ManyPairsShareTheLoadAmongTheThirds`, for pairs of hosts. | Issue 69 asks for that. At first 12 thirds of 298 were enough. Now it has the old bounds. |
| Python's `use_the_job_in_a_slice` | `run_resumable` restores by itself, and must name its phase. | The only test of "call restore() first" was lost, and is back. As strict. |
| Python's `test_once_a_body_is_left...`, and `troubles_test.py` | An empty `phases()` after `run_resumable` is moved or left out, since it is now refused. | As strict, now that `run_resumable` follows the exception again. Issue 68 asks for that refusal only of resumable calls. The changelog has the break. |
| Row 2201 and its case | Replaced by `test_sigterm_at_the_only_third_costs_no_commit`. | Stricter: it checks the table and the commit. What is left is in rows 2632 and 2633. A `leave()` without a `Checkpoints` had dropped out, and now has a row and a case. |
| Row 1303 | Narrower, and without the commit that was lost beside a notice. | Its case stays, and it has another. |
| `Resuming`'s counts, and Python's `resume_test.py` | One more slice is made again: the witness. | As strict: still exact. Issue 68 asks for it. |
| `Resuming.SoIsOneThatWouldUndo...`, `AndAPlainPhaseOnTop...` | They demand the right contents in place of a refusal. | As strict. |
| `sim.state.catches_slice-twice`, `slice-never` | They expect the new check by name. | As strict. `early-done` still proves the checker of contents. |
| `LostDone`, `AmongManyThirds`, the detector's leaver, `BridgeTest`, `healing_test.py`, `test_bam_is_cut`, the node that is added twice | They follow a longer message, new signatures or shared helpers. | As strict. |
| `text_test.py` | `is_in_phase` needs no entry in the manual. | One more exemption, of the same kind as the others: it is for containers. |
| All other callers of `run_resumable`, and the chaos client | The new form of the call. | The same phases, slices, faults and assertions. |
| All else | Only additions. | No seed, number of runs or time limit changed. |
