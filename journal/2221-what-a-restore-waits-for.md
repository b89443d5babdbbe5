# What does the first restore of an empty State wait for?

## The problem

It took 3.7 to 5.6 s on 500 real machines, where an empty epoch took 0.2 s and a barrier 0.3 to 0.7 s ([1951](1951-faults-at-the-peak-on-real-machines.md)).

## The count

We delayed every packet between 20 namespaces of 16 processes by 100 ms, so that a time counts the crossings of the network that follow each other. Both trees have two levels there. The other columns are calculated.

| Crossings in a row | Measured | At 500 x 16, before | Now |
|---|---|---|---|
| An empty epoch | 6 | 8 | 6 |
| A collective, or a round through rank 0 | 12 | 18 | 14 |
| The restore: an empty epoch, two rounds, and the epoch that compares manifests | 42 | 62 | 46 |
| Making three conveyors one after the other, and the `State`'s first empty epoch | 32 | 34 | 32 |

- **A restore dials nothing.** The `State`'s mesh is made before it. There is no hidden round trip either, such as for credit.
- At the 15 to 38 ms that a crossing took in those barriers, 62 come to 0.9 to 2.4 s. **The rest is not explained.**
  A restore follows the making of two meshes, whose links were then all probed ([2220](2220-what-a-host-sends-in-the-background.md)), and a slow host may still have been working off its queue ([2222](2222-a-slow-host-in-the-rush.md)).
- It is probably not work that grows with the job. A node's processor time in the restore was 35 ms at 20 x 16 and 53 ms at 64 x 16.

## The choice

The endgame's tree had a third level from 274 nodes, which at 500 made half of all nodes parents, most of them of one child. A branch of up to 32 nodes below its head is now flat, so two levels reach 529.
A witness then has 30 links to write to instead of 16, which take about 0.2 MB of its bound. Sixty-two, for 1,000 nodes, would take longer than the crossing that they save on a fast network.
**This has not been timed,** since only many machines can show it.

| Not built | Crossings saved | Why not |
|---|---|---|
| A wider top of the collectives' tree | 4 of 46 | Only from 4,097 to 8,192 processes, and sums of floating-point numbers would change their last bits. |
| One round for the store and the plan | 14 | It changes what a restore agrees on first. |
| Early votes in an epoch with few items | 4 in each | It changes the endgame and its model. |
