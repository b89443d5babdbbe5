# Large parts get parity, and small ones copies

## The problem

Two copies, and the last commit kept beside the next, make 7 times an array's size. The aim was 3, with two losses survived.

## What had to go

With k shards and m rows of parity in a stripe, in units of the table:

| Design | Peak, calculated | k = 6, m = 2 |
|---|---|---|
| Cut each shard into pieces for other nodes, and keep none | 1 + 2 (k + m) / k | 3.67 |
| Stripes across nodes, each of which keeps its own shards | 3 + 2 m / k | 3.67 |
| **The same, but the new shards are kept only once the old are freed** | 2 + 2 m / k | 2.67 |

So a code alone is not enough. While a commit runs, the table can't change, and stands in for its own new shards. They are made once to be sent, and again after a barrier.
Whoever reaches that barrier keeps the new commit, even if it fails, and only who passes it frees the old.

A shard goes to one of its stripe's holders, who then exchange their sums. That is 1 + (m - 1) / k times its size in traffic, where copies take 2. The code is linear, so changes can travel alone.

## Against full copies

Peak resident memory of the largest process with an array of 64 MB, less that of the same job with a tiny one (19 MB; 24 with 16 nodes), over 64 MB:

| | Copies, 8 nodes | Parity, 8 nodes | Parity, 16 nodes |
|---|---|---|---|
| Three commits | 6.98 | 2.83 | 2.45 |
| A process is killed in a phase, and replaced | | 2.88 | |
| A node is lost for good, over the larger table | | **3.34** | 2.51 |

Eight nodes first came to 3.09. The sums for other rows now wait in the holder's own row, and a buffer's end gets no huge page; I did not measure those apart.
A salvage frees an array's pages as it saves them, and after a regroup an array takes its pages only when they are written. An array with an initial value does not.

| Time | Copies | Parity |
|---|---|---|
| Two phases with 384 MB on eight links of 50 Mbit/s, on a busy machine | 52.7 s | 33.0 s |
| ... without the first restore, in which parity leaves out the zeros | 35.9 s | 33.0 s |
| A commit of 64 MB a process, 8 x 4 on one quiet Zen 3: array; map; lists | 0.34; 0.35; 0.39 s | 0.40; 0.47; 0.51 s |
| 20 random nodes of 1,000 take a shard along, in 10,000 draws | 21 | 96, with a third row |

So where the cores are the limit, a commit is a sixth to a third slower. A lost shard is rebuilt from k others. Small parts have no memory to gain, and keep their copies.

**What failed.** With fewer nodes than a stripe is wide, commit fd167dca dropped its last member and made new parity. A lost host then took 29 s to restore, since the last members were all on two hosts.
Now the parity stays, and a member without a node of its own gets copies, which the rebuilder sends: 15 s.

## Filling the containers

Seconds for a restore of 64 MB a process, in a job of 8 x 4 that has lost nobody, on Zen 3. Sending as much once takes 0.14 s. Each is the median of three in the quietest of three series; the host disturbed the others.

| | Array | HashMap | KeyedLists |
|---|---|---|---|
| Before | 1.29 | 1.52 | 1.46 |
| No new commit, own entries loaded directly, and a reserved table | 0.085 | 0.33 | 0.60 |
| The table also gets its old multiplier | 0.075 | 0.24 | 0.27 |
| ... in the next quietest series, where sending took 0.17 to 0.22 s | 0.11 | 0.30 | 0.34 |

With its old multiplier, a table is filled segment by segment, and its lists lie in the heap in that order. It is used only if enough is reserved, since keys in their own order pile up in a smaller table.

## What is left, in order

1. Eight nodes have none to spare, so they exceed 3 times after losing one. Fewer always do. So does a loss in the last barrier.
2. An array's shard is copied three times in a commit, and could be read in place.
3. A restore from a directory reserves nothing, has no multiplier, and keeps what it has read.
4. A code with local groups would rebuild from fewer shards.

Trap: the simulator's shards are smaller than a piece. Sixty of its runs missed a mistake in where the pieces of the old parity were added. Only `state.events.ParityOfChanges` sends changes of many pieces,
and its first form missed such a mistake too, since its table was zero beyond the first piece.
