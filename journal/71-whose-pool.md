# A pool for each gateway, or one for the node?

## The problem

Outgoing items gather in a pool of blocks. At 256 x 16 a gateway has about 3 MiB of them for its 16
links, and one link may take three quarters. When a node is hot, the one gateway that leads to it runs
out and stops its node's senders, while the other fifteen have room. The first plan was one pool for
the node. Is that worth sharing memory that any of 16 processes may be stopped in?

## The options

**A pool for each gateway** is what Relay has. It is private memory and a free list.

**One for the node** was built in 9b07187 and removed in bfd233d. Each gateway brings a slice of shared
memory, as large as its private pool, and takes from its own slice first and then from any. An atomic
count says whether a block is spare, and a bitmap says which. Nothing is locked. One block is kept for
each link, and no link may have more than half of the node's. It works only on equal nodes and three
hops.

A gateway can send only its own chains, so "the node's longest chain leaves" has no direct form. Two
rules stood in for it. Under both, a gateway that finds no block spare sends its longest chain, unless
it already has blocks on their way.

1. A gateway sends its longest chain when the node's pool is low.
2. It does so when it holds as much as it brought, as with a private pool. Sharing takes the overflow.

Rule 1 was run once at 256 x 16, uniform, and gave 493 million updates a second, against 517 for rule 2.
One run does not separate them. All the runs below have rule 2.

## Measurements

Millions of verified updates a second, with emulated nodes on one machine of 32 cores. Other work
disturbed it: it was shared with builds, and other timed runs came between these. Each of three rounds ran
both ways, up to several minutes apart, from one build (f17770e). These are all the runs of these cases.

    RELAY_X_NODE_POOL=2 relay run -n 4096 --emulate-nodes 256 relay-bench --items 1000000

| Case | Items a process | Pool | Runs | Median | Ratio |
|---|---|---|---|---|---|
| 256 x 16, uniform | 1,000,000 | the gateway's | 516, 580, 521 | 521 | |
| | | the node's | 517, 541, 507 | 517 | 0.99 |
| 64 x 16, uniform | 1,000,000 | the gateway's | 652, 676, 709 | 676 | |
| | | the node's | 640, 749, 688 | 688 | 1.02 |
| 256 x 16, hot | 100,000 | the gateway's | 236, 268, 259 | 259 | |
| | | the node's | 283, 268, 290 | 283 | 1.09 |
| 256 x 16, hot | 400,000 | the gateway's | 364, 313, 374 | 364 | |
| | | the node's | 304, 331, 327 | 327 | 0.90 |
| 256 x 16, zipf | 100,000 | the gateway's | 242, 181, 228 | 228 | |
| | | the node's | 278, 267, 266 | 267 | 1.17 |

Runs of one way differ by up to a third, and only on zipf do the two ways' ranges lie clearly apart.
The node's pool also added about 3.5 s to a job of 12 to 19 s at 256 x 16, outside the timed phase. The
likely cause is that every process maps all 16 slices.

## The choice

Each gateway keeps its own pool. Sharing gains nothing on the main job, and it gained only where it can
swallow a whole phase's skew. In the short hot phase a node sends the hot node 8 MiB, and in the zipf
phase 10, while a link may hold about 25. In the long one it sends 31 MiB, and the gain is gone. The
target's phase is 200 times longer still. There the hot node's intake sets the pace, whatever waits
at the senders.

The guess behind the plan was that a larger pool makes longer bursts. But with even traffic a link's
share is the same either way: 16 times the blocks for 16 times the links.

Sharing would also cost what the trial left out:

- A paused gateway keeps all that it has borrowed, and two paused or hot targets can take the whole
  pool. Every other link of the node is then down to one block. A private pool confines that to the
  16 links of one gateway.
- Nothing wakes a gateway when another frees blocks.
- Ragged nodes, and nodes of several groups, have no mapping that all their gateways already share.

P9 would be no obstacle, since it counts an equal share of what a node shares.

## Limits of this result

A program of many short, skewed phases might gain 10 to 20%. A long zipf phase was not run, and the cap
of one half was not tuned. The loss on the long hot phase is within the noise, and was not profiled. At
64 x 16 bursts are capped at 48 KiB, so that case shows little but the cost of the atomic steps. With
128 processes a core, a node's gateways seldom contend for the count. The trial passed `--check-order`
at 16 x 4, and was never run on real machines or under faults.
