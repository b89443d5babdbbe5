# A restore is planned by many processes

## The problem

Rank 0 gathered a list of every shard and every row of parity, planned the whole repair, and sent each process its orders. For a lost node among 256 of 16 processes that was 4.2 MB and 0.25 s for each piece
([1880](1880-a-commit-is-a-chain.md)). On 256 real machines an epoch with a gather took 0.3 to 1 s, where an empty one took 46 ms. A restore had seven epochs even if its commit had no piece at all, as in the first phase of the main job.

## The design

- **Each lot has a planner.** A lot is the stripes of one piece that are named after 128 origins. Its planner is a hash of those numbers. Every holder of a shard knows the name of its stripe, so all blocks of a stripe are reported to one process.
  That one tells rank 0 only how many shards it has, and later sends the orders itself.
- **A survivor deals out its own shards untold.** So a process that has no part in a repair gets no message.
- **What rank 0 still hears is merged up the tree.** Neighbours that say the same say it once, a manifest travels once, and counts are summed. An origin is given as its distance from the rank, which is the same between two losses.
  This replaces the epoch that left known manifests out. The hand-over uses all of it too.
- **An epoch with nothing to do is left out.** The first round says whether anybody holds a block, and a commit without pieces needs no orders, repair or dealing.

| Epochs, without a directory | Before | Now |
|---|---|---|
| The first restore, of empty maps; with an array | 6; 6 | 3; 4 |
| After a loss, of a commit without pieces | 7 | 3 |
| After a loss, with chains of n pieces | 6 + n | 6 + n |
| The start of a resumable phase, and a replay's agreement | 2; 2 | 1; 1 |
| A stop with a snapshot, after the phase's own epoch | 4 | 2 |
| A commit | 2 | 2 |

On 256 real machines of 16 processes, before the empty first state lost its fourth epoch, a first restore spent 0.6 to 1.1 s planning and 0.5 to 0.9 s saving, after about a second of connecting.
It had been 0.9 to 2.5 s and 0.6 to 1.4 s, on other machines. 500 were not timed.

A `State` still has one conveyor. These bytes are counted by `tests/unit/state/repair_plan_test.cpp`, on the real placement and plans, for one piece and one lost node:

| Nodes of 16 processes | 16 | 32 | 128 | 256 | 500 |
|---|---|---|---|---|---|
| The merged inventories, in bytes | 94 | 96 | 96 | 96 | 99 |
| The most that a planner hears, in KB | 91 | 177 | 217 | 328 | 333 |

Rank 0 gets those from each of its children, of which it has 45 at 256 x 16.

## Options

| Option | Why not |
|---|---|
| A planner for each group of nodes | The manifest would need the groups of each piece, since a commit beside leavers has others. With groups of 64, a planner would hear 2.6 MB |
| A planner for each stripe | Nobody could balance the links. By chance the busiest rebuilder would get twice the mean |
| Each holder works out the plan by itself, from who was lost | After an interrupted repair, holders differ on where the blocks are |

## What still grows with the job

- Rank 0 expands the merged reports to one for each rank, and works out the map of owners. That is a few milliseconds at 4,096 processes (estimated), and no traffic.
- A stop's reports differ in their times, so they don't merge. They take about 70 bytes a process.
- For a commit on disk, rank 0 reads the manifest and sends each reader its extents, which are 32 bytes a shard.

## What was not built

**A chain that outlives a restore.** The first commit after a restore is still whole. The main job would gain nothing, since its phase changes most entries. This is the design that we would try.
Where no survivor gives up a key, its own old shards are a base to compare with, and the keys that it has inherited simply count as changes. The old pieces are renumbered for the new ranks.
The lost origins' shards must stay as members of their stripes, with numbers beyond the job's, and never be dealt out. That would serve hash maps. Packed lists need their inherited rows in runs of their own, and an array needs its old layout.

**An interrupted commit** counts if all of it has arrived or can be rebuilt. Otherwise its pieces are dropped, since the next is cut for other owners.

An interrupted repair keeps each block that has arrived whole, as before. But its blocks arrive side by side, so most are whole only near its end. Waves of fewer blocks would leave most links idle in a small job.
