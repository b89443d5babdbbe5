# Filling the link: turns, and shares of credit that ride on data

## The problem

Payload filled 64% of a capped link in [the rig](1801-what-the-rig-missed.md), and 48 to 61% on real machines. A gateway had one or two long bursts under way, each with a request and a grant.
Those waited behind items in the host's own queue, so links stood idle while others had a backlog. The roofline is 95.6% at an MTU of 1,500, less 0.4% of frame headers and 0.8% of sorted tags.

## The design

- **Shares.** Every busy link gets an equal part of the credit unasked. It returns with the peer's next turn. A frame of its own goes only if the peer is about to run out, and then takes along what has gathered.
  A share outlasts its stream, and is recalled only when another link is short. Giving it back in a stream's last frame did not work: the next grant was always on its way by then.
- **Turns** fill whole packets. They are 64 KiB or half a share while the cores are the limit, and 16 KiB or one packet while the network is.
- **A short queue.** `SO_MEMINFO` tells what a socket has below TCP. The network is the limit if bytes stand there for long enough, or if losses are steady. The queue is then kept to what lasts until the next look.
  That time grows when a look finds it dry, so a program that computes between its calls gets a deeper one.
- **Two windows,** each by the losses of its own direction. The sender's is for queues that it can't see. The receiver's is only for a hot node.
- **More credit.** A sender's kernel needs room for only half of what is granted, and the pool and the last hop gave up some. At 256 x 16 it went from 440 to 778 KiB, and at 64 x 4 from 596 to 967.
- Lone processes cross the network once, on up to 256 hosts in 8 MiB. That undoes [bug 1424](bugs/1424-lone-processes-have-many-neighbours.md).

Offers, pacing and the window's two states are gone. 61faa6dc has every variant behind a switch.

## What each part gains

Payload's share of the link in the rig, at 32 x 2 and 40 Mbit/s, in single runs of 6 s on a busy machine. About 5 points of each are the phase's start and tail.

| Design | Share | Frames without blocks, for each turn |
|---|---|---|
| 08f545a7 | 64 | |
| Raw TCP | 83 | |
| Turns, a short queue, shares and sorted tags, in the old memory | 87 | 0.3 to 0.55 |
| ... with twice the credit, in blocks of 8 KiB | 88 | 0.05 to 0.09 |
| ... without lanes | 86 | 0.08 to 0.15 |

So the larger credit saves packets, and gains little of the wire. On 64 real machines of 4 processes at 160 Mbit/s, where the interface's queue can't be seen:

| Design | Share | Lost |
|---|---|---|
| Before | 61, 61 | 0 |
| Requests for long bursts, with more credit and no window | 70 | 0.9% |
| ... for 240 KiB; for 120 KiB | 71; 82 | 1.3; 1.7% |
| Shares, no window | 84 | 3% |
| ... at 16 processes each, which had 69 before | 86 | 10% |
| Shares, with the old window | 68 | 0.6% |

The old window fell to its least on every host alike, and counted losses of both directions. A slow host then had no more in flight than the others, and its uplink idled whenever it stalled.
The median host had sent 98% of its bytes at 0.7 of the phase. Now a host's window shrinks only by its own losses, so one that never fills its queue keeps all of it.

## What it costs where the cores are the limit

Seconds over loopback on a quiet machine of 32 cores, as medians of three in turn, at 61faa6dc.

| Processes on nodes | 08f545a7 | Requests | Shares | ... and more credit | ... in blocks of 8 KiB | Requests, always sorted |
|---|---|---|---|---|---|---|
| 32 on 8 | 1.33 | 1.35 | 1.34 | 1.34 | 1.57 | 1.61 |
| 16 on 16 | 0.92 | 1.02 | 0.91 | 0.84 | 0.95 | 1.06 |
| 32 on 32 | 0.74 | 0.79 | 0.79 | 0.81 | 0.81 | 0.80 |
| 128 on 32 | 1.25 | 1.28 | 1.24 | 1.32 | 1.45 | 1.62 |
| 256 on 16 | 1.04 | 1.04 | 1.03 | 1.02 | 1.14 | 1.37 |
| 1,024 on 64 | 1.79 | 1.84 | 1.93 | 1.95 | 2.02 | 2.22 |

The 8 to 9% that [healing links](1750-a-link-outlives-its-connection.md) had cost at 16 on 16 is back, and at 32 on 8 it did not show. 32 on 32 and 1,024 on 64 are 9% slower than 08f545a7.
Blocks stay at 16 KiB, and sorting stays off unless the network is the limit.

## Wrong guesses, and what failed

- *Short turns whenever the network is the limit.* With packets of 60,000 bytes, 16 KiB filled the slowest machine's core. A turn is at least a packet.
- *Shares only while the network is the limit.* We expected long bursts to win where the cores are. They did not, here or on real machines, so shares are the one way wherever they fit.
- *Fewer packets would make uncapped machines much faster.* Eight variants had 32 to 41 MB/s, and the old code 33 and 39. Bytes cost the slowest machine more than packets do, and the mean packet stayed at about 21,000 bytes.
- *Pacing is needed behind a shallow queue.* With short turns it gave 89.7 for 89.3 at 8 x 4, and 90.9 for 92.3 at 4 x 2, where the old code had 82 and 83.
- *A hot node needs its window for the rate.* At 32 x 2 it had 90.5 with it and 91.6 without, and 88 before. It drops a quarter as many packets, and is kept for jobs with more peers than a queue holds packets.
- A slow host could grant only in step with its own sending. That was not built: a process that pushes seldom and receives much would be throttled to its own rate.
- Inbox pages could be given back while idle, for a third more credit. That was not built either, since credit is no longer what is short.
