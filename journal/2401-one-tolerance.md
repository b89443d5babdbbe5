# Every piece of a commit has one tolerance, in narrow groups

This replaces the groups of [2022](2022-wider-groups.md).

## The problem

The manual's table held only for a new job of equal nodes with nothing but large pieces. [One narrower node](bugs/2404-one-kill-voids-racks.md) or [one small piece](bugs/2405-a-small-piece-voids-parity.md) voided it.
By reading, so did the shards that a commit adopts from leavers, every repair, which put blocks on any free node, and growth, since a stripe can't get more rows. Twenty random nodes of 256 took a commit in 90% of draws.

## The design

`tolerance_of(nodes, copies)` says how many nodes may be lost anywhere, and how many in a row. It goes by the number of nodes alone.

- **Groups are about one stripe wide, and nodes are dealt to them by position,** whatever their sizes. A rack then has few nodes of any group, by construction. From 30 nodes on there are at least two groups.
- **Copies go to the holders of the shard's stripe.** So a small piece, or an adopted shard, is lost only by a set of nodes that would take a large piece too. Since that makes four or five copies, only pieces under 32 KiB a process get them.
- **A repair takes a node only if no rack then has more blocks than the stripe has rows** (`Spread`). It also moves a block whose neighbours have closed up. Members for which there is no room get copies.
- **A restore commits anew** if the job needs more rows than the commit has, or its size has changed by over a quarter.

`ToleranceTest` checks the table on the real placement and the real repair plans: five shapes of nodes, histories of seven losses, drains and joins, and jobs that grow or shrink.

| | Before | Now |
|---|---|---|
| 20 random nodes of 256 are fatal | 90% | 5.8% of 1,000 draws |
| 20 of 1,000 | 0.9% | 1 of 10,000 draws |
| The busiest link of a repair, over a node's shards: 32 nodes, and 240 | 0.6, 0.4 | 1.13, 1.02 |
| A commit's memory on 32 equal nodes, and on 256 (calculated) | 1.29 S, 1.29 S | 1.33 S, 1.29 S |
| Copies of a small piece on 32 nodes, and on 256 | 2, 2 | 4, 5 |
| The most leavers whose shards a commit adopts, on 32 and on 256 | a quarter | a sixth, a seventh |

So a repair is back at its cost before 2022, which measured 3.0 s for 2.3 s. More leavers than that hand over after the commit. A commit also uses fewer links. **Neither was timed on many machines.**

## What failed

- With two groups of 15, a node four times the size of the rest made its group hold 19 rows a process, where a test allows 14. Such a node now gives some of its processes to other groups, if `Spread` allows.
- To keep the stretches of 2022 for ragged groups was weighed. At 32 nodes a stripe needs 18 of the 21 places that the rack rule leaves, and a greedy choice that must also balance the load has no guarantee.
