# An empty epoch takes one wave

## The problem

An empty epoch took 51 ms on 256 real machines of one core and 16 processes each, at a round trip of 1.3 ms.
Graph cleaning runs thousands of phases, and in a phase every container's conveyor runs an epoch, used or not.

## What was on its path

[The endgame](04-endgame.md) went over the tree four times: counts up, the closing wave down, votes up, `done` down.
`tests/unit/endgame/whole_tree_test.cpp` runs the real endgames of a whole job and counts. A *step* is a message that
the next one waits for, so on a shared core it is a wake-up. An epoch with one item still costs what an empty one did.

| | Crossings in a row | Steps in a row | Network messages | All messages |
|---|---|---|---|---|
| 1 x 32 | 0 | 8, now **4** | 0 | 124, now **62** |
| 256 x 16 | 8, now **6** | 12, now **8** | 1,020, now **542** | 16,380, now **8,222** |
| 1,000 x 16 | 12, now **8** | 16, now **10** | 3,996, now **2,030** | 63,996, now **32,030** |

Eight crossings are four round trips, or 5.2 ms. So nine tenths of the 51 ms were not the wire. They are presumably packets sent one after
another, wake-ups, and the wait for the slowest of 256 machines, which each wave has. That is why the waves were cut, and not the depth.

**No timer is on that path.** I had expected one. The root pauses only after two equal waves that don't balance, and the doorbell
or a socket ends every nap. A plain conveyor in a job with containers wakes once after 2 ms to tend them, but nothing waits for that.

On 32 emulated nodes of 16, on four busy cores, the kernel counted for each process and epoch 2.0 sleeps and 3.3 other switches
before, and 0.95 and 2.3 after.

## The design

Only a delivery can reopen a process. So if nobody had pushed when it answered the first wave, nobody ever will, and that
wave proves the end. A process that has carried no item therefore votes as it answers, and an answer says whether all below it did.

If everyone voted at once, a crash beside a paused root would leave all in doubt, which is why 04 refused that. But one
process that has not voted is proof that nobody is done, and an agent reports the least of its node's ledgers. So only the
*witnesses* vote late: the root, and its children on other nodes. Up to 17 nodes that is one on every node, and a node is in
doubt no sooner than before. Above that, the tree now deals the nodes out in runs, so that each sixteenth of the job has one.

**The price.** Above 17 nodes, suppose that an epoch is empty so far, that every running process has closed, that a whole node
is paused, and that no witness can report. Then the outcome waits for the paused node, even if that had not closed. P3 and P6 are
untouched: `done` still needs a vote in every ledger. The model has the early vote, and catches `no_early_vote` and `items_unnoted`.

**A second price, which a test found.** A process that dies while it waits in an empty epoch has already voted. If the last one closes before
the agent has seen that death, the epoch is done and the next one fails, as P6 allows. But `relay-kmer` had no next epoch after printing,
so it once exited with 137 instead of recovering. It now runs one more. The simulator, for its part, did not notice when early voters
were made to report closed links; `early_vote_test.cpp` does.

## The options

| Option | At 256 x 16 | |
|---|---|---|
| Everyone votes in the first wave | 4 crossings | Refused: one paused root hides any loss |
| A witness on every node | 8 crossings, 10 steps, 1,020 network messages | No price, but it saves only within nodes. Not built |
| **Witnesses at the top** | 6 crossings, 8 steps, 542 | Chosen |
| The witnesses tell each other, instead of the root | 4 crossings, about 960 | 120 more connections for each conveyor. Not built |
| Early votes in epochs with items too | One wave fewer under `when_closed` | Unsound as designed: see below |

**My wrong guess** was that any `when_closed` epoch could end so, since there one balanced wave is proof. But whoever has voted must
bear with closed links, since its peers may have heard `done`. If both ends of a link that really broke have voted, nobody reports it, and a third
process that waits for the lost item never closes. Asking the parent is no cure: a write to a parent that has
closed draws a reset, which discards a `done` that is still being retried. With the present rule the sender of an item always watches its links.

## Times

Microseconds an epoch of `relay-bench --items 0`, verified: medians and ranges of three runs in turn, on 32 idle cores of an AMD EPYC whose
generation was not recorded. The nodes are emulated. At 32 x 16 each node is pinned to one core, as on the real machines.

| | bba8e21 | Now | Gain |
|---|---|---|---|
| 256 x 16 | 29,606 (27,748 to 30,149) | 14,943 (14,194 to 15,191) | **1.98** |
| 1 x 32 | 15.2 (14.6 to 16.1) | 9.0 (7.6 to 9.8) | **1.69** |
| 32 x 1 | 575 (549 to 592) | 496 (495 to 522) | 1.16 |
| 8 x 4 | 243 (239 to 290) | 233 (229 to 243) | 1.04 |
| 32 x 16 | 1,533 (1,360 to 1,698) | 1,691 (1,656 to 1,700) | **0.91** |
| 1 x 32, `--items 4` | 30.0 (28.0 to 35.1) | 30.1 (25.0 to 32.3) | 1.00 |
| 32 x 16, `--items 4` | 3,844 (3,824 to 4,794) | 3,798 (3,696 to 4,046) | 1.01 |

At 32 x 16 nothing was gained, and the median is worse, though within the old range. The root still handles four packets for each of
its 16 children, and now every one of those has a child, where only one had. That is a guess: there was no profile.

Each of these was tried by itself on top of that (18be3e4f). None wins everywhere, so none was kept.

| Medians | 256 x 16 | 32 x 16 | 32 x 16, `--items 4` |
|---|---|---|---|
| As kept | 14,943 | 1,691 | 3,798 |
| No spinning on a shared core, instead of 1 ms | 11,918 | 2,119 | 7,929 |
| No spinning if the last wait outlasted the spin | 12,364 | 1,846 | 4,839 |
| 64 children between nodes, which passes 64 neighbours at 256 x 16 | 16,655 | 1,407 | 3,766 |

## What is left, in order

1. Measure on real machines, and fit `tools/relay/plan/fitted_costs.hpp` again. Emulated nodes have no delay, and this kernel has no `netem`.
2. Profile 32 x 16. A root that takes all the nodes up to 33 as children would win there, and so might fewer witnesses.
3. Epochs with a few items still take two or three waves. An early vote needs links that close in a way that can be told from a break.
4. Four crossings, by links among the witnesses.

**Traps.** `has_voted()` means that everything was delivered, and stops the porters; an early vote must not set it. `send_on` drops a
message that finds no room, so an edge must never hold three. A test whose epochs are all empty no longer tries the closing
wave, so the simulator's light program and the model take the long way too.
