# Cells for one target, and what a pool for the whole node could buy

## The problem

After [340](340-lending-with-a-core-each.md), 8 x 4 is about 1.1 times bba8e21, 16 x 16 about 1.4 and 256 x 16 about 1.2. The floors are 1.5, 1.7 and 1.6. **A throwaway trial of cells reached the first, and nothing reached the others.**

Rates are millions of verified updates a second, with emulated nodes on 32 threads of Zen 3. Compare only within a series. In series 5 and 6 the processors waited
for their host for 6 to 30% of the time, so those are hints and no more.

## The trial

It is only in the history, at e494b620: `src/gateway/trunks.hpp`, with `T_DIRECT=1 T_LEND=1`. The porter sees one hop, so items have no tags and nobody sorts them again. A process has one connection, a *trunk*, to each other node.

- The sender fills a small private cell for each target, sums it, and copies it past the cache into the trunk's contiguous ring, from which bursts are lent.
- A burst's header lists its cells' targets. The far end reads them with one `recvmsg` straight into a shared ring for each target, and checks them there.
- One counter of cells read is both credit and receipt. There is no private inbox.

It has no congestion window, narrowing, faults or ragged nodes, and a full ring blocks its whole trunk. **Its memory was not held to the bound.**
Unless a row says otherwise, cells have 8 KiB, bursts 120 through a widened pipe, and each ring 256, all on huge pages.

| Series 7, by round | 8 x 4 | Ratio in each round | Hot |
|---|---|---|---|
| bba8e21 | 831, 552, 510 | | 470, 355, 379 |
| With 340 | 985, 690, 647 | 1.19, 1.25, 1.27 | 399, 401, 508 |
| **Cells of 4 KiB, bursts of 60, the usual pipe, small shared pages**: about 8.3 MiB by the plan's rules | 1,304, 763, 1,119 | 1.57, 1.38, 2.19 | |
| Cells | 1,297, 608, 840 | 1.56, 1.10, 1.65 | |
| ... with the usual pipe | 1,299, 686, 1,158 | 1.56, 1.24, 2.27 | |
| ... with no stage within the node; hot also with targets' rings of 512 KiB | 1,295, 1,003, 843 | 1.56, 1.82, 1.65 | 597, 558, 558 |

The host seems to have been busy after the first round, so **1.56 is the figure to believe, and it needs repeating**. An item took 26 ns for 32: the sort's 4.3 went, and 3 of the kernel's, but its copy rose from 1.9 to 3.4.
In two more rounds bba8e21 gave 661 and 668, and cells 1,056 and 1,070. Checked by the target instead of the gateway they gave 1,298 and 1,244; read into a buffer first, and checked so, 1,256 and 913; not lent, 956 and 778.
| Series | Case | bba8e21 | With 340 | Cells |
|---|---|---|---|---|
| 5 | 8 x 4, one profiled run | | | 1,167 |
| 5 | ... hot, cells of 4 KiB and bursts of 60 | 414 | | 521 |
| 6 | ... hot | 322, 320 | 287, 355 | 346, 384 |
| 6 | ... with targets' rings of 512 KiB; with no stage within the node | | | 413, 433; 468, 422 |
| 6 | 16 x 16, cells of 2 KiB, bursts of 60, rings of 128 | 365 | 532 | 368 |
| 6 | ... cells of 4 KiB, bursts of 248, rings of 512, far past the bound | | | 535 |
| 7 | ... those two again | 507 | 722 | 561; 746 |

**Cells lose at 16 x 16.** With 240 open cells a push took 8 to 10 ns for 5.4, and a pull 17 to 24 for 11.5, which is more than the sort had cost.

## A pool that seldom runs dry

One pool for the whole node was **not built**. As a stand-in, each gateway's pool was made about three times as large, past the bound, with credit and rings about as they are.
That also lengthens bursts, so a shared pool would gain less. Single runs of series 6 and then 7, at 256 x 16:

| As it is | Three times the pool | ... and blocks of 8 KiB |
|---|---|---|
| 317 | 360 | 372 |
| 382 | 463 | |

So the two together would take 1.23 to about 1.5 at most.

At 16 x 16, two runs each in series 1 gave 793 and 800. None of these moved it by more than 5%: all on huge pages (775, 761), a wide pipe (811, 799), blocks of 32 KiB (782, 752),
no prefetch (784, 768), no checksums (802, 831), all credit standing (826, 800), nearly twice the last hop's rings (781, 819), lazy receipts (776, 755).
Of its 40 ns, pulling took 8.5, against 4.5 with a core each, and the kernel 11.6.

## What we would build next, in order

1. **Cells, for a core each and up to about 64 targets**, as a form of the two-hop plan with the same neighbours.
   - The first porter has a window for each target. `NetworkLink` keeps a tail for each, and `move_out_of_cache` already makes the cold copy. It should take adjacent blocks.
   - `FrameHeader` gains a target for each block, and 16 blocks. The receiver takes each block from that target's `SharedPool`, labelled with its sender, and publishes it once the frame is checked.
   - Try leaving the check to the target, which has to fetch the block anyway.
   - Where that pool is full the block goes to the inbox and is copied later, as do all after it for that target. So credit, order and P7 stay as they are, which the trial's do not.
   - The kernel's share of the bound is 2.75 times the credit, and counts lent pages twice. Counting them once pays for the longer bursts, but a congested gateway copies, so it must then keep to a smaller quota.
2. **Measure a wide node with a core each** before any more work on shared cores. Real nodes have 64 processes or more, so they use lanes and not cells. Lending gained 16% with lanes in 340.
3. **At 256 x 16**, one free list for the node's lanes, with a cap for each gateway so that a paused one can't hold all; then two adjacent blocks taken and sealed as one.
   The floor probably needs fewer gateways too: the prototype has six.

## Traps

- A process that has voted early stops serving, which starves a node-mate whose cells it receives. The trial switches that off; we did not see it happen.
- The trial first hung because it never counted the cells that it had read.
- `bench/trial/t.py` runs the lines of `steps.txt`. A switch `X` there is `T_X` in the environment.
