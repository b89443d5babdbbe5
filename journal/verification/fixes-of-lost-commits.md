# Checks around bugs 1000 to 1133

Each check was by a model that had written none of the code. It used the installed programs, as separate processes, and ran each find again without its trigger.

| Check | Code | What it ran | Finds |
|---|---|---|---|
| The core and containers | 43d67413 | 115 self-checking jobs on up to 101 nodes, with 199 kills. None was wrong, and two stalled | 7 |
| Clients and `relay-kmer` | 43d67413 | About 145 counts, 32 Python jobs, 57 in C and 50 starts | 7 |
| The operator's tools, and a record | 43d67413 | 297 jobs at the default timeout with 7,400 faults, after its judge had noticed 32 planted errors. No item, `done` or restored value was wrong. Of 455 runs of `relay-kmer`, two gave wrong counts | 8 |
| Fixes of newcomers, bad paths and shortages | 81d00c16 | 10 jobs with 133 faults, and about 30 single cases | 5, of which 3 came from a fix |
| Fixes of `relay-kmer` and Python | 6c29184c | 139 counts under faults, and 97 pairs of inputs | 4, of which 2 came from a fix |
| Fixes of names and handlers | up to e067d7fa | 247 jobs of random handlers | 3, of which 1 came from a fix |
| Fixes of starts and late joiners | 150582f3 | About 75 single cases | 8, of which 2 came from a fix |
| Fixes of heirs, and the one mesh | 86364165 | 42 jobs with random orders and faults, and 12 with a record | 4 |
| The mends of those finds | 4a313ad9 | 111 counts with few descriptors, and 1,124 epochs under a changing MTU | 5, of which 2 came from a fix |
| The last mends, and a record | 02f5f648 | 293 jobs at the default timeout with 7,934 faults. No value was wrong, and no promised commit was lost | 4 |

Once in the first record, survivors lost 372 keys to each other, with right values, though owners should have stayed. Six tries did not repeat that.

## Changed tests

The checks read the tests and checkers that the fixes had changed. One test had been given other timing, which hid bug 1104. It was restored, and so were a deleted test of a paused end and some refusals of cut files.
These demand less than before:

| Test | Why |
|---|---|
| `test_on_starved_links` and its unit tests now make progress between failures. | Failures are counted in place of packets' sizes, so lasting congestion can cost a host. See bug 72. |
| `PlanAfterALoss` lets a given bound grow. | Bug 340. |
| `Reuse.ASpareIsTaken...` frees a conveyor one phase later. | Bug 1062. |
| Bug 135's test has a timeout of 10 s, and no bound of 22 s. | The fix waits for the timeout too. |
| The simulator's wide stories have fewer seeds, and `kill-among-1000` is not in CI. | A full mesh takes several times as long to simulate. [They are back](changed-fault-tests.md). |
| `is_starved_out` lets a job be aborted if most of its processes starve. | The manual allows that, but healthy processes may be left. Before, any shortage was excused. |
| `test_many_processes` lets 101 lone processes have 100 neighbours by default, where bba8e21 allowed 64. | They cross the network once, within the same memory. With two hops the limit is still 64. That was bug 1424, and is undone. |
| `RandomPrograms` may take 1,200 s, where it had 300. | It once took longer under load. Side by side, the old code is as slow. |
| Bug 268's case now pauses the sender too. | That is what is left of it. The first form has only a unit test. |
| `stripe_test` allows 7 rows on eight nodes, where it once allowed 6. | A stripe leaves a node spare, which makes 104 rows for 16 processes. |

## An earlier judge's changes

Four changes to [an earlier](promises-traced.md) [judge](promises-with-counts.md) each turned a finding into a pass. They were reviewed from the journal, since that judge and its records are gone.
Those for L1, G29 and notices are right. That for L8 is not: a job that aborts because only a newcomer with the shared disk is left has a bug. Newcomers now catch up, and prove their directory as they do.
