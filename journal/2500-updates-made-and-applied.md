# How can a phase check that its updates arrived, at the cost of one addition?

## The problem

The endgame counts records. Between a call of `update()` and the owner's table lie the intake, the bins, the code of runs, narrow records, packed columns, helpers' sums and overflow memory.
A bug there that keeps the number of records, such as a wrongly decoded run, ended as `done`. And an item that came twice kept the waves going for ever.

## The design

Each container keeps one word. A sender adds the words of the key and a constant, and whoever pulls the update takes the same away. Waves add the words up. When the items balance, the sum must be 0.
A container's conveyor closes for good, so the first balanced wave is exact, and the check comes before any witness votes.

| Choice | Taken | Not taken |
|---|---|---|
| Count and sum | One word: the constant counts. | Two words take a second write to memory for each update, and only make the message more precise. |
| Runs, which merge equal keys | A count's term is multiplied by its amount. | To correct for merges as a run is expanded was the first plan. But a short run travels as plain sums, which can't be told from the program's. |
| Other containers | No multiplication. | It would hide every `Assign` of 0. |
| Helpers' sums | Each hop is counted as sent and pulled. | From end to end the sum holds only modulo the value's width, which may be 8 bits. |
| The receiver | One more pass over the batch, after it has been applied and is in the cache. | A term in each of the loops that apply, log, divert or set aside. |

Before the first count and after the second, updates lie only in holders, whose own counts were already checked: combiners, the queue, the log and the stripes. Mailboxes have no keys, and only the endgame's count.

**A surplus of items** fails once two waves in a row show it. One is not enough where deliveries cause pushes, since a wave may see a delivery and miss its push. A deficit can't be told from an item on its way.

## Planted errors

| Error | Test | Before |
|---|---|---|
| An update is lost, doubled, or has one bit of its key changed, after the conveyor | `PlantedErrors` in `tests/cluster/client/miscounts_test.cpp` | `done` |
| The sums don't cancel | `EndgameRoot.UpdatesThatDoNotCancelFailTheJobBeforeAnyVote` | `done` |
| An item is delivered twice | `EndgameRoot.ASurplusOfItemsFailsTheJobOnceTwoWavesAgreeOnIt` | Waves without end |

## What it costs

One process sends a million updates to its own table of 4,096 entries, which is the worst case. Instructions are Callgrind's for one update, with the loop's own, under GCC 12 at `-O3`.
Times are the best of 40 phases, in three runs on a crowded machine.

| | Instructions at 54538ec7 | Now | ns at 54538ec7 | Now |
|---|---|---|---|---|
| `Array`, `add` | 53.1 | 59.5 | 2.6, 3.8, 3.9 | 3.4, 3.5, 3.6 |
| `HashMap`, `add` of 1 | 135.6 | 144.9 | 10.6, 10.7, 11.0 | 12.1, 12.4, 16.2 |
| `HashMap` with `Max` | 122.3 | 129.1 | 9.8, 9.9, 10.0 | 10.7, 10.7, 10.9 |

So it takes 6 to 9 instructions, and about a tenth of the time where nothing misses the cache. It was not timed on a full job. A wave's message has 40 bytes for 32. The check for a surplus is one comparison a wave.
