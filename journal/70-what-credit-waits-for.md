# Credit shares a connection with the items: what must it not wait for?

## The problem

[Pools and credit](60-pools-and-credit.md) were tuned with many processes on each core. With a core for each process, two
cases were worse than before credit (3a3a0eb). Neither is in the customer's table, and a sweep of shapes found them.

- 32 nodes of one process, over loopback, ran at a fifth of the old rate.
- On an Ethernet that lost next to nothing, the links stood idle for a fifth of the time.

All runs are on one virtual machine of 32 cores, verified, and made in turn while nothing else ran. Most are single runs, which
repeat to within about 5%. *Ethernet* is network namespaces on a bridge, with an MTU of 1,500. Each has 1 Gbit/s each way, a deep
queue on its own side, and the stated queue at the switch's port. Its figures are MB/s of payload a node, of a possible 112.

## The sender waited for delayed acknowledgements

A sender counts what its kernel holds unacknowledged, since that is part of P9's bound. Linux waits 40 ms before it acknowledges
a last, lone packet. Over loopback that packet holds up to 8 blocks, so a few links took up all the floating ones.

| Million updates a second | 3a3a0eb | Credit | The sender does not count | The receiver acknowledges each burst's end |
|---|---|---|---|---|
| 32 x 1 | 1,633, 1,869, 1,822 | 342, 331 | 1,165 | **1,503** |
| 64 x 1 | 498 | 432 | | **688** |
| 128 x 1 | 576 | 422 | | **509** |
| 256 x 1 | 571 | 407 | | **480** |
| 256 x 16 | | 551 | | 536 |

Not counting would give up the bound. On 256 real machines, where a gateway sends a burst every 100 ms and has no need of it,
acknowledging every burst cost 2,000 packets in 45,000. So the sender asks for it, and only if its last write was under 40 ms ago.
With nearly that rule 32 x 1 ran at 1,524 to 1,700; its final form was not timed there.
**Jobs of one process a node are still a tenth to a quarter slower than before credit**, where the processor is the limit.

## Grants waited behind the granter's own items

A gateway put a whole burst into its socket. On a slow link that takes 50 ms or more to leave, and any credit for the other
direction waited behind it. The other end then built up a backlog of its own, behind which its credit waited in turn.

| Design, with a queue of 1 MiB (2 MiB for 16 x 16 on two hops) | 16 x 2 | 8 x 4 | 16 x 16 |
|---|---|---|---|
| 3a3a0eb | 98 | 109 | 105 |
| Credit, as it was | 80 | 96 | 92 |
| Nearly twice the credit, at the pool's expense | 91 | | 93 |
| All credit standing, so that nobody asks | 85 | 100 | 87 |
| At most 64 KiB unacknowledged on a link (e6cdbdf) | 103 | 108 | 94 |
| At most 16 KiB unsent in a socket, and frames of 32 KiB that are made only as it takes them (a3e7ff4) | 96 | 105 | 92 |
| ... and bursts of at most 96 KiB | 97 | | |
| ... or instead TCP's window clamped to 64 KiB | 93 | | 94 |
| The short queue and bursts, with plain writes of 48 KiB (d674cfa) | 96, 95 | 98, 95 | |
| **... and [no congestion window where TCP can do it alone](61-how-much-to-grant.md#an-ordinary-ethernet)** | **103, 103** | **108, 109** | |
| ... with writes of 32 KiB, which cost 8 to 18% over loopback | 107, 104 | 110, 110 | |

A limit on what is unacknowledged is best here. But it is a fixed window, which would starve a long or a fast path, and nothing
wakes a sender when an acknowledgement comes. A limit on what is unsent leaves the window to TCP, and the kernel does the waking.

Each refill is a wake-up. With 128 processes a core, at 256 x 16, the short queue cost up to 14% in three rounds. So only a process
with a core of its own keeps its queue short and its bursts small. One that shares a core writes a whole burst in one call. Writing it
frame by frame, with `MSG_MORE`, took 43,600 packets for 39,500 on 256 real machines, and 5% more of the processor: each acknowledgement
that comes between two writes pushes a part-filled packet out.

A second connection for credit, as in the prototype, would avoid the wait altogether. It doubles the connections, and credit could no
longer ride with items. It was not built.

## What is left

With many links on shared cores, a link that is the limit carries 0.88 of what it did before credit. The queues at both ends
have to stay full for it to be busy all the time, and a few large bursts fill them less evenly than 240 steady streams did. In the
middle of a phase, releasing chains earlier brought the wire from 100 MB/s to 105, and short queues as well to 108, where the old
code had 115. Both cost rate where the processor is the limit, and a process on a shared core can't tell which it is.

## Wrong guesses

- *It is the losses.* It was as slow with hardly any. The congestion window did harm too, but that showed only once the queue was short.
- *Acknowledging at once does not help a sender*, as [an earlier entry](61-how-much-to-grant.md) had found. That was on machines where a
  gateway sends five bursts a second. With a core it sends thousands.
- *The scheduler.* Running the processes as `SCHED_BATCH` or `SCHED_IDLE`, or with slices of 30 to 50 ms, changed nothing.
