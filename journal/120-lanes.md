# Lanes: who sorts an item for the network, its sender or its gateway?

## The problem

On three hops an item was sorted three times: by its sender for a gateway, by that gateway for a link, and by the far gateway for
its target. At bba8e21 it took about 90 ns of processor at 256 x 16 on 32 Zen 3 cores (343 to 363 million a second). A throwaway
prototype, in which senders sort for the far node, was far faster in the same 8 MiB.

Rates are millions of verified updates a second, with emulated nodes. These are single runs of that prototype, on the same machine.

| Shape | bba8e21 | Lanes | ... and `splice` | Other |
|---|---|---|---|---|
| 256 x 16 | 343, 363 | 526 | 613 | With 6 gateways a node and not 16: 553, and 691 with `splice` |
| 8 x 4 | 871 | 456 | 504 | With a cell for each target: 635, and 1,381 with `splice` |

So lanes are for three hops. At 8 x 4 the sender already writes into its own gateway's blocks, and only `splice` is left to gain.

**The roofline.** With 128 processes a core every turn begins with cold caches, so we counted an item's passes through memory. There
were about 14: write and read the first ring (2); fetch, write back and read the gateway's block (3); the same for the kernel's
pages (3); fetch and write back the inbox (2); write and read the last ring (2); and about 2 for the benchmark's own table. Lanes
remove 3, and `splice` would remove 2 or 3 more. So lanes alone can give about 14 / 11 = 1.27 where memory is the limit. This is
derived, not measured. The rest of the prototype's gain must come from what it lacks: requests and grants, and a control plane.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| The prototype's: each sender has a pool, and links have standing credit only | It gives up requests and the congestion window, without which [capped links lose](61-how-much-to-grant.md). An idle sender's pool is wasted. |
| A `SharedLink` for each far node | It needs no new structure, but each turn would look at 256 queues, and the gateway would still copy. |
| One open block for each link, shared by all senders | It saves 1 MiB of open blocks at 256 x 16. But a sender that is stopped in the middle of a copy would jam the others. |
| **The gateway's pool moves into shared memory, and senders fill its blocks** | Chains, bursts, credit, the congestion window, frames, UCX and the whole receiving side stay as they are. So do `push` and `pull`: a lane is a link of the first porter. |

- A part-filled block is copied onto the link's tail if it fits, so that 16 senders' lone items take one credit and not 16.
- A lane owns one block, which keeps the rule that no link waits for another's peer. If it always sent that one away, it would lie
  idle from its return until the sender's next turn: 1 MiB of 3.5 at 256 x 16. So a lane trades it for a free one when it can.
- Lanes get the memory of the first hop's rings and of the private pool. No grid, bound or refusal of the plan changes.

## What it gains

These are three rounds in turn on 32 quiet Zen 3 cores, with fresh seeds, by `bench/versions/run.py` (`--scale 0.5` at 16 x 16, and 0.3 at 8 x 4).
Lanes were on wherever they fit. Ratios are of the medians.

| Case | bba8e21 | Lanes | Ratio |
|---|---|---|---|
| 256 x 16 | 348, 365, 361 | 348, 362, 322 | **0.96** |
| 16 x 16 | 524, 548, 516 | 635, 626, 578 | **1.19** |
| ... hot | 492, 441, 416 | 487, 524, 478 | 1.10 |
| ... zipf | 526, 506, 441 | 501, 543, 505 | 1.00 |
| ... {k-mer, 1} | 923, 885, 849 | 1,006, 1,006, 907 | 1.14 |
| 249 processes on 16 nodes | 525, 539, 493 | 630, 583, 577 | 1.11 |
| 16 x 16, us for an epoch of 2,000 items | 4,515, 4,063, 5,113 | 4,077, 4,038, 4,340 | 1.11 |
| ... for an empty epoch | 947, 1,102, 1,099 | 997, 1,054, 871 | 1.10 |
| ... for a lone item | 204, 262, 208 | 216, 196, 224 | 0.96 |
| ... for a round of requests and replies | 7,067, 7,325, 7,555 | 7,392, 7,036, 7,514 | 0.99 |
| 8 x 4, which has two hops and no lanes | 851, 773, 765 | 734, 837, 744 | 0.96 |
| 8 x 4 forced to three hops, so a core each | 663, 638, 553 | 665, 615, 632 | 0.99 |

**So the plan chooses lanes for up to 16 nodes, and at 256 x 16 they lost.** There a sender keeps 256 blocks open, which with their stages
take a third of the lanes' memory, and blocks are 4 KiB and not 8 or 15. We believe that this eats the saved sort, but have no clean profile of it.
Shapes in between were not timed.

Five more rounds on Zen 3, with the plan choosing (43b0ef99, `--scale 0.4`). Only the first row has lanes.

| Case | bba8e21 | 43b0ef99 | Ratio |
|---|---|---|---|
| 16 x 16 | 506, 515, 560, 510, 538 | 580, 599, 627, 638, 608 | 1.18 |
| 8 x 4 | 838, 886, 790, 819, 804 | 761, 792, 787, 794, 788 | **0.96** |
| 1 x 32 | 2,550, 2,342, 2,279, 2,363, 2,116 | 2,345, 2,327, 2,537, 2,247, 2,089 | 0.99 |
| 2 x 16 | 1,162, 1,123, 1,181, 1,208, 1,197 | 1,197, 1,210, 1,101, 1,142, 1,234 | 1.01 |
| 32 x 1 | 832, 722, 881, 797, 815 | 828, 851, 744, 839, 685 | 1.02 |

8 x 4 had now given 0.96 twice, so we timed it against the commit without this work (94a00b54): 861 to 928 against 840 to 914 in ten runs
each, a ratio of 1.01. So the 4% is noise, or came in between bba8e21 and that commit.

On 8 busy cores of an Intel machine, at 16 x 16 with 3 million items a process, these are ns of processor an item, from single profiles.

| Part | bba8e21 | Lanes |
|---|---|---|
| Sorting at the gateways | 7.7 | 3.6 |
| Checksums | 1.8 | 3.3 |
| The kernel's copy from the gateway | 2.0 | 0.9 |

So the near sort is gone, and the checksum has taken over the first read from memory from the kernel. Whole jobs there, with their start
and verification, took 45.8 and 44.8 ns an item, against 46.5 and 46.9 for the same build without lanes. **We had guessed a tenth to a
third.** Senders slept as often as before, 104 to 119 times for a million items, and wake-ups are what the prototype saves.

Each of these was one run beside those, and none is clear of the noise. None of them was kept, except the last.

| Change | ns an item |
|---|---|
| Wake four waiting senders and not one | 43.4 |
| Bursts of 64 KiB and not about 256 | 43.5 |
| Release chains when a third of the pool is left, and not a sixteenth | 43.6 |
| No stage, so plain stores | 43.7 |
| Half as much again for the last hop's rings | 44.9 |
| Blocks of 32 KiB and not 16 | 45.6 |
| Prefetch a block before it is encoded (without: 44.5) | 45.8, 44.8 |

With the blocks of 4 KiB that 256 x 16 gets, two costs of a block showed. Trying to pack each took 1.0 ns an item, so a link whose blocks
don't pack now tries one in 16. And the first atomic step after a block's streaming stores waits for them, which took 1.1 ns and still does.

Sixteen namespaces of 16 processes, on links of 200 Mbit/s, took these seconds for 500,000 items a process, on the same busy cores.

| Queue | Without lanes | With |
|---|---|---|
| 1 MiB | 5.76, 5.80 (bba8e21); 5.83 | 6.13, 5.69 |
| 128 KiB | 5.59, 5.63 (bba8e21) | 5.78 |

## What is left, in order

1. Profile 256 x 16 with `RELAY_LANES=on` on a quiet machine. Time 32 to 128 nodes, and raise `most_nodes_with_lanes` as far as lanes win. Find
   out whether 8 x 4 has really lost 4% since bba8e21.
2. Count wake-ups. A burst at 256 x 16 takes a press, a request, a grant and the burst itself, where the prototype has the first and last.
3. `splice`, with the checksum taken by the sender while the records are in its stage. It is the only gain in sight at 8 x 4.
4. Take and seal blocks several at a time, which would share the wait for the streaming stores.
5. Fewer gateways where cores are shared, and a cell for each target in jobs of up to a few hundred processes.
6. Nodes of several groups, and many nodes: at 16 a node the open blocks fit 320 nodes, and not 384.

## Traps

- Windows are in the porter and may be hundreds, so anything that a turn does for each link now shows. `Porter::taken()` and the
  search for overdue windows together took more samples than the far gateway's sort, in a starved run at 256 x 16.
- A neighbour that lets go of a conveyor is noticed on the last hop only. Lanes rely on it having the same peers as the first.
- With `splice` a block is free only once the peer has *read* it, since over loopback an acknowledged page is still in the peer's
  queue. The frame's header has no room for that count yet, and `splice` raises SIGPIPE.
- Look at a timing machine's stolen time before its rates. One whole series, with runs of one binary from 121 to 565, was lost to it.
