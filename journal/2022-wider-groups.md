# A larger job has wider groups, and more rows of parity

## The problem

A lost node's blocks were rebuilt within its group of 15, from 12 blocks each. So each of 14 links carried about one commit, whether the job had 16 nodes or 1,000.
The small groups also hid from a commit most of a node's links, each of which has only its own share of the credit.

## The design

From 30 equal nodes on, a group has at least 30, and a stripe 14 members and `copies` + 2 rows. From 240 on, those are 60, 17 and `copies` + 3. Jobs with one far larger node keep the old shape, or its small nodes would hold too many rows.
A planner reads each stripe from the nodes that have sent least. In a large job all nodes take turns as rebuilders, since one takes in as much as all its sources send.

Wider groups alone would cost dearly, since far more sets of nodes then share a stripe: 20 random nodes of 1,000 took a shard along in 27% of the draws with three rows' tolerance. The further rows pay for that.
They add 4 to 6% to a commit's bytes (calculated), and no process holds more than five rows for its 16 shards.

The odds are from 100,000 draws on the real placement, with 16 processes a node and `copies` = 2. The load is from the real plans.

| Before; now | 32 nodes | 256 | 1,000 |
|---|---|---|---|
| The busiest link's blocks, over a node's shards | about 1; 0.6 | about 1; 0.4 | about 1; 0.4 at 500 |
| Any so many may be lost | 3; 4 | 3; 5 | 3; 5 |
| So many neighbours | 6; 6 | 51; 40 | 198; 160 |
| 4 at random are fatal | 10%; never | 0.015%; never | under 0.001%; never |
| 5 | 33%; 99% | 0.07%; never | under 0.001%; never |
| 6 | 66%; 100% | 0.2%; 0.04% | 0.002%; under 0.001% |
| 10 | always | 2.3%; 4.4% | 0.04%; 0.01% |
| 20 | always | 33%; 90% | 1.0%; 0.9% |

So a few losses are safer than before, and the loss of a twelfth of a job at once is less so.

On 32 namespaces of one process with links of 6 Mbit/s, `relay-phase --updates 6e5 --depth 3 --keep commit --phases 2 --kill 1` ran three times in turn, on a busy machine:

| | Before | Now |
|---|---|---|
| The repair, s | 2.8, 3.0, 3.2 | 2.2, 2.3, 2.4 |
| A full commit, s | 5.2, 5.6, 5.8 | 5.3, 5.4, 5.5 |
| Its MB | 48.3 | 50.3 |

A host of one process loses only 21 blocks, so some rebuilder takes in 14 blocks where a link sends 9. Cutting a rebuild into ranges of chunks would even that out.

## What failed

- With any nodes of a group in a stripe, only 20 neighbours of 256 could be lost, which is less than a rack. A stripe now takes at most one node of each short stretch of its group.
- With 13 and 16 members, every process held exactly its five rows. The last stripes then had no choice of holders, and 24 neighbours were the limit. One member more leaves room to choose.
- Groups that grow without a limit would need ever more rows, and each member is announced to every holder. Beyond 60 a repair already costs less than the regroup before it.
