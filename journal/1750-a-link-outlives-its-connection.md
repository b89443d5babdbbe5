# A link outlives its connection

## The problem

A link was one TCP connection. One reset failed the epoch everywhere, and a reset every 5 s ended a job that had lost nothing.
A silent connection stopped the job for 62 s, because three watches first had to prove that it was deaf, and not unlucky, congested or paused.
Eight open bugs were cases in which that proof was wrong or late. [Bug 68](bugs/68-kernel-gives-up-first.md) had turned resumption down as too costly and too risky.

## What was built

`NetworkLink` now joins four parts, in `src/gateway/`: a codec, an account of credit, a transport and a reconnector.

- Every header confirms the blocks that have come whole and checked. The transport keeps a block until then.
- On a new connection each end greets with that total, and sends nothing else until it has the peer's.
- What the greeting leaves unconfirmed goes back to the front of the link's queue, and its credit is refunded.

`tests/model/resumption.pml` has the model.

## The choices

| Question | Chosen | The other way, and why not |
|---|---|---|
| What is kept? | Only blocks. Credit travels as running totals and the rest as present states, so any frame makes up for all lost ones. | Whole frames. Those without blocks would need a bound, and so confirmations of their own, which are frames without blocks. |
| How is it sent again? | Through the gateway's quota, like any block, one to a frame. | At once, by the transport. All links together might then leave more in the kernel than P9 allows. With eight blocks to a frame, a path that resets after six never got on in the rig. |
| Whose keys? | Blocks are summed under the link's seed, and frames are masked under their connection's. | One sequence for the link would repeat its masks. The connection's alone would have every queued block summed again. |
| How wide are the totals? | 16 bits, with a link's credit capped to match, so the header still has 64 bytes. | A longer header does not fit before a block's records. |
| Where is the memory? | Kept blocks stay in the pool. A link never has more unconfirmed than its peer has granted. | A second pool would take the bound's share twice. |
| When does the receiver confirm? | With any frame. The sender asks for a receipt if it has lent the blocks, if the link holds over a quarter of its share, or if the pool is low. Otherwise one comes within a quarter of the patience. | Always at once costs a wake-up for each burst. Only on request can't work with lanes, whose writers don't tell the gateway which block they lack. |
| Who calls after a reset? | An end whose epoch needs the link. A stall is always reason to call. | Every end: each conveyor that is destroyed resets its links, and would set off a call on each. |

A process in any `advance` also mends the links of its other conveyors, ten times a second. Without that, a program that flushes one conveyor and waits in another would hang after a reset.

A child can learn `done` from its parent's ledger before the parent's own endgame has. It may then send the next epoch's answer early, so the tree's links now keep a later epoch's messages, which used to be dropped.

## What it costs

A link takes about 1 KB more, and one in the tree 3 KB. At 256 x 16, rank 0 has 440 KiB of room for what is granted, where it had 458.

These are the times of a calm phase of `relay-bench`, over those of 08f545a7, run in turn on four cores. Other jobs used the same cores, so single runs varied by a fifth or more.

| Processes and nodes | Pairs | Time (median) | Processor time |
|---|---|---|---|
| 16 on 8 hosts at 50 Mbit/s; 32 on 16 at 20 Mbit/s | 3; 2 | 1.00; 1.01 | |
| 4 on 4 emulated nodes; 4 on 2 | 9 | 0.99; 0.97 | |
| 16 on 4; 32 on 8; 64 on 16 | 9 | 1.02; 1.03; 0.90 | |
| 16 on 16 | 21 | 0.98 | 1.02 |
| 64 on 16, in three hops | 21 | 1.02 | 1.03 |
| 128 on 32 | 21 | 1.06 | 1.04 |
| 16 on 8, with a hot target | 9 | 0.99 | |
| 4 on 4: empty epochs; epochs of 100 items; requests and replies | 9 | 1.03; 1.06; 0.91 | |
| 16 on 8, epochs of 100 items | 21 | 1.09 | 1.08 |

So long phases stay within about 5%, with 128 on 32 at the edge, and tiny epochs may not. Three early pairs gave 0.85 for both kinds of tiny epoch, which shows the noise.
The cause was not traced. A guess is that each turn asks every link for news, in memory that has left the cache. It should be measured again on an idle machine.

## What failed

- The rig's kernel did not take a confirmation for an acknowledgement, as TCP must, so its check of P9 failed. It now does, for the confirmed blocks only.
- A child first called again and again until its parent had resumed, in case `done` was left unsent. That looks like a bad path. Its control thread asks the parent's ledger instead.

## Tests

`unit/gateway/resumption_test.cpp` resets and damages a connection at each byte of the headers and at many others, and runs random meshes.
The simulator strikes connections in half of its drawn runs, and its checkers know nothing of that. On real processes there are `cluster.healing` and `cluster.broken_links`.

## On a quiet machine

`relay-bench` on emulated nodes of one 32-core AMD EPYC machine, five runs in turn, at commit 7b579cea. Seconds, as median (least to most).

| Processes on nodes | Updates a process | 08f545a7 | Now | Ratio |
|---|---|---|---|---|
| 32 on 8 | 60 million | 2.01 (1.95 to 2.12) | 2.19 (2.04 to 2.88) | 1.09 |
| 32 on 8, hot | 20 million | 1.54 (1.31 to 1.64) | 1.62 (1.31 to 1.70) | 1.05 |
| 16 on 16 | 60 million | 1.58 (1.50 to 1.89) | 1.70 (1.58 to 1.77) | 1.08 |
| 128 on 32 | 10 million | 1.94 (1.91 to 2.01) | 1.92 (1.91 to 1.96) | 0.99 |
| 256 on 16 | 5 million | 1.67 (1.64 to 1.69) | 1.66 (1.65 to 1.69) | 0.99 |
| 32 on 8 | 100 in each of 3,000 epochs | 1.35 (1.30 to 1.40) | 1.31 (1.05 to 1.39) | 0.97 |
| 32 on 8 | None in 10,000 epochs | 2.02 (1.81 to 2.09) | 2.05 (1.42 to 2.17) | 1.01 |

So where each process has a core and loopback is the link, the aim of 5% is missed. The cause was not traced. A guess is that a block which waits for its
confirmation has left the cache when it is filled again.
