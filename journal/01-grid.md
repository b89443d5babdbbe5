# The grid follows the machine

## The problem

A process can't keep buffers for 4,095 others, so items must be forwarded. The choice of routes
fixes how many links a process has, which sets its memory, and how often an item crosses the
network, which sets the speed wherever the network is the limit. The routes must also suit any
shape, because a regroup leaves nodes of unequal width.

Apart from the timings at the end, the numbers here are counts, made by walking every (sender,
target) pair. They are not rates. *Load* is the network traffic of the busiest process (the mean of
what it sends and receives), in units of what one process pushes. 1.00 is even.

## Options at 256 nodes of 16

| Routes | Neighbours | Of them, over TCP | Crossings: most (mean) | Load |
|---|---|---|---|---|
| Direct | 4,095 | 4,080 | 1 (1.00) | 1.00 |
| 2D, 64 x 64 | 126 | 111 | 2 (1.73) | 1.73 |
| 2D by node, 256 x 16 | 270 | 255 | 1 (1.00) | 1.00 |
| Plain 3D, 16 x 16 x 16 | 45 | 30 | 2 (1.88) | 1.88 |
| bale's tensor: local, across, local | 31 | 16 | 1 (1.00) | 1.00 |
| **Relay** | 31 | 16 | 1 (1.00) | 1.00 |

On equal nodes Relay's three hops are bale's. They part when nodes differ. Let every sixteenth node
lose one process, and let the others' routes go on treating 16 consecutive ranks as a node:

| Routes | Neighbours | Of them, over TCP | Crossings: most (mean) | Load |
|---|---|---|---|---|
| Plain 3D | 59 | 59 | 3 (2.21) | 3.58 |
| The tensor | 31 | 31 | 3 (1.66) | 2.88 |
| **Relay** | 32 | 18 | 1 (1.00) | 1.05 |

So Relay routes between *groups* of any width (`src/route/grid.hpp`). A group is a node, unless the
node is so wide that it must be split or so narrow that it must be pooled with others. The plan
(`src/conveyor/choice.cpp`) tries a ladder of such widths with one, two and three hops, and takes the
fewest crossings, then the fewest hops that leave comfortable buffers.

## Ragged shapes, under the default 8 MiB

| Nodes x width | Hops | Neighbours | Crossings: most (mean) | Load | Socket buffers |
|---|---|---|---|---|---|
| 255 x 16 and 1 x 15 | 3 | 31 | 1 (1.00) | 1.00 | 124 KiB |
| 255 x 16 and 1 x 8 | 3 | 39 | 1 (1.00) | 1.00 | 71 KiB |
| 255 x 16 and 1 x 5 | 3 | 55 | 1 (1.00) | 1.00 | 44 KiB |
| 255 x 16 and 1 x 1 | 3 | 39 | 2 (1.00) | 2.71 | 51 KiB |
| 128 x 24 and 128 x 8 | 3 | 39 | 1 (1.00) | 1.08 | 71 KiB |
| 250 x 16 and 96 x 1 | 3 | 33 | 3 (1.04) | 2.87 | 52 KiB |
| 32 x 128 | 3 | 35 | 1 (0.97) | 1.00 | 380 KiB |
| 1,000 x 1 | 2 | 62 | 2 (1.94) | 1.96 | 34 KiB |

The worst route is not enough to rank grids by. With 200 x 8 and 40 x 1, every grid has some route
that crosses three times, and pooling all 1,640 ranks wins on buffers, 64 KiB against 59. So the plan
also ranks by the share of the job in groups that span nodes, and pools only the 40.

## Two hops: which comes first?

At 16 x 16 both orders have 30 neighbours and one crossing. With 30% of all items bound for one
rank, going within the node first gives that rank a load of 36.7, since it reads every socket
itself. Going across first gives it 2.9: its node-mates share the reading. Relay goes across first.

Where the target's group is narrower than the sender's, some senders have no counterpart. At 15 x 16
and 1 x 15, taking the member number modulo the width sends them all to one process: 44 neighbours
and a load of 1.35. Adding the group's number first spreads them: 30 and 0.94.

## A wrong guess

The smallest socket buffer was to be 32 KiB. But a TCP link then costs 113 KiB, and 1,000 x 16 needs
63 of them beside its rings, its tables and the endgame's tree. That misses 8 MiB, and the plan fell
back to three crossings. With a minimum of 24 KiB it crosses once, with buffers of 30 KiB.

## What is still weak

- Buffer sizes are the same across the job, so one narrow node shrinks everybody's (see above).
- A process that is alone on its node makes all three hops over TCP: the loads of 2.7 and 2.9.
- On three hops a pair of groups shares one link, so just past a multiple of the width some gateways
  serve one group more than others. The load is 1.78 at 18 x 16, 1.33 at 24 x 16, 1.00 at 32 x 16
  and 1.45 at 33 x 16. A node's total is not affected.
- 999 x 16 and 1 x 1 has no grid within 8 MiB that keeps the nodes apart, so all are pooled and
  routes cross three times. With 16 MiB only the lone process is pooled.
- The thresholds in `src/conveyor/tuning.hpp` are first choices, not the results of a sweep.

## The cost of planning

Every process makes the plan for itself, so link counts come from formulas and not from lists. Best
of five on a shared machine, in milliseconds:

| Shape | The plan | One process's tables |
|---|---|---|
| 256 x 16 | 0.5 | 0.1 |
| 1,000 x 16 | 1.8 | 0.5 |
| 16,384 x 1 | 4.0 | 0.5 |
| Ten ragged shapes of 16,000 | 3.7 to 12.9 | 0.5 to 0.8 |
| 100,000 x 1 | 42 | 3.4 |
