# The tests that changed for chains, slices and runs

A model that had written none of it read the changed fault tests and checkers from commit cd9029cf to a298a132.
The question was whether each is as strict as before, or as the new promise demands: a resumable phase commits its finished slices,
and each slice counts exactly once.

## As strict

| Change | Why |
|---|---|
| Node rank 0 gets no `--rejoin` at its first start, in the launchers' harness and in `relay-chaos`. | Every later start still has it, and a new test covers first hosts that return with empty disks. |
| The case of bug 1792 became a test that must pass. | It demands that the commit is kept, and names the host that must go. |
| The simulator's plants `gap` and `repeat` must be outlived. | They spoil only failed epochs. Nothing of those is kept now, so right contents are the stricter demand. |
| The chaos client allows half a phase in the combining map. | That map now keeps its progress too. The commit that ends the phase is still checked in full. |
| `SideEffects` became `Resuming`. | Handlers, operations, references and scratch containers must give the right answer through a loss, and the slices that are made again are counted. But see below. |
| `ChangedSlices` is gone. | No slice is made in part any more. The test of formats still demands the refusal for half a phase of formats 1 to 4. |
| The six tests in which nothing may be redone release their job on the wish to commit. | They still count every update, and one more does so across jobs. |
| The tests of state and `relay-kmer` commit after each slice. | Their bounds on what is sent again are as tight, or tighter. |
| A full disk has 2 MiB, and the tables of `NoRoom` hold noise. | Without that the fault would not strike. The demands are the same. |
| The ratio of `held_bytes()` may be off by 0.01. | A missing or extra copy of even one small part is more than that. |
| The tests of bundles became tests of runs. | Those with faults only changed their names. The model now also cuts and mixes runs, and has maps after regroups. |
| The simulator has a clock of its own, and refuses some links. | It adds cases, and no longer excuses a refused allocation in a salvage. |

## Less strict, or missing

1. **A write to a container of another `Updates` in a resumable phase** was refused, and had a test. Now it has neither a refusal nor a test.
   Nor does any test ask a gather in a slice. At a298a132 both gave a wrong answer after a loss.
2. **`relay-chaos` seldom resumes.** It sets no commit interval, and Relay waits at least a second by itself. Its short phases used to be resumed
   after each loss. It counts resumes, and demands none.
3. **No plant shows that the simulator would notice a slice that is made twice, or never,** since `gap` and `repeat` no longer reach a commit.
   On real processes the plant `unsteady` does.
4. **The launchers' tests wait 0 s or an hour for a commit on notice,** and one waits 1 s. So a crash, a cut or a second signal never
   strikes while a leaver waits, though it does so for up to 15 s by default.
5. **Half a phase is not compared with anything** in the chaos client, as before. It could be now, since it must be just the finished slices.

`DifferingCalls` accepts a vaguer message where some processes commit and others call `run_resumable`. The reason is still `misuse`.

By commit 39ec3ac4 the first gap was mended, and the next three had tests.

## The tests of turns and shares

The tests of pacing and of offers went with those mechanisms, and the simulator draws more cases than before.
**One limit was loosened:** `test_many_processes` lets 101 lone processes have 100 neighbours, and no longer 64. That undoes the fix of
[bug 1424](../bugs/1424-lone-processes-have-many-neighbours.md) on purpose. The limit for 4,096 processes on 256 nodes is tested as before.
The test that a huge block opens the window no further than memory has no successor.
