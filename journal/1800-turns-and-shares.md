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
- **A hot node ends its shares,** and grants long bursts, when it mostly receives and most of its peers wait.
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

## The result

In the rig, at an MTU of 1,500. The cores were shared with builds and tests, and no row had them to itself.

| Payload's share | 08f545a7 | Now | In mid-phase | Raw TCP | Floor |
|---|---|---|---|---|---|
| 64 x 4, 40 Mbit/s, 9 s | 67.6 | 87.7, 88.3, **84.6** | 91, 92, 90 | 73 | 88 |
| ... 25 Mbit/s, 30 s | | 88.3 | 90 | | |
| 128 x 8, 8 Mbit/s; 15, which filled the cores | | **82.9**; 76.5 | 88.5; 83 | | 88 |
| 128 x 1, 20 Mbit/s | | 83.4 | 88 | | 70 |
| 32 x 2, 40 Mbit/s | 59.6 | 87.4 | 90.5 | 83 | |
| 63 x 1 in 6.6 MB, which is a gateway of 1,000 x 16 | 52.3 | 80.4 | 86 | | |
| 64 x 4, hot; before is with healing links | 88.6 | 89.5 | | | |
| 8 x 2, with 5% loss at one host; likewise | 43, 38 | 65, 61 | | | |

What is missing at 64 x 4 is 1.5 to 2% of packets that a port drops, and 3 to 5% of start and tail. At 128 x 8 headers and acknowledgements take 2 points more, probably because idle connections' probes count at so low a rate.
`MPI_Alltoallv` spins, and so had only 37% at 32 x 2 on eight cores, which says nothing about it.

On real machines, in single runs at be654e24, before a hot node ended its shares. Before is with healing links.

| Seconds, and in brackets until the median machine had sent all | Before | Now |
|---|---|---|
| 64 x 4 without a cap, with one slow machine | 9.6 (4.6) | 6.8 (3.4) |
| 64 x 16 | 4.9 (3.2) | 4.6 (2.7) |
| 256 x 16 | 22.5 (7.0) | 19.8 (6.1) |
| 64 x 1 | 8.6 (5.9) | **9.6** (4.8) |
| 64 x 4, hot | 2.7, 2.6 | **3.1, 3.0** |
| 64 x 16 at 160 Mbit/s, which could carry it in 6.3 | 12.9, 12.5 | 9.2, 9.9 |
| 64 x 4 likewise, with one very slow machine | did not finish | 20.0 (7.8) |
| 64 x 1 likewise, in 4.7 | 11.3 (8.8) | **12.1** (8.5) |
| 64 x 4, hot, likewise | 10.1, 10.1 | 9.9, 9.9 |

The hot row is why a hot node now grants long bursts. These runs have that rule, at 254f4923, on another set of 64 machines of 4 processes with no very slow one. They ran in turn.

| | 08f545a7 | Now | Floor |
|---|---|---|---|
| Payload's share of 160 Mbit/s | 66, 65, 65, 66 | 85, 77, 83, 84 | 72 |
| Seconds without a cap | 3.60, 3.50, 4.10, 4.14 | **3.48, 3.49, 3.74, 4.10** | 1.25 times as fast |
| Hot, at 160 Mbit/s | 10.1, 10.1 | 9.6, 9.6 | Within 5% |
| Hot, without a cap | 1.82, 2.10 | 1.69, 1.59 | Within 5% |

**The floor without a cap is missed,** at 1.00 to 1.10. The median core is then 70 to 80% busy, of which Relay's own code has a tenth. Shares and long bursts on request both had that result.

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

## What stands in the way now

1. **The slowest machine's core.** It pays for each byte in and out, so only fewer bytes or a smaller part of the keys help it.
2. **Many links behind a queue that can't be seen.** At 64 x 1, and so at 1,000 x 16, a share would be under 20 KiB, and with packets of 60,000 bytes links still ask for bursts.
   Nothing is lost there, so nothing tells the gateway that the network is the limit. Such a link has 4 KiB of standing credit as before, and a share of 14 KiB only once that is known.
   Round trips that grow under load would tell it. Two gateways of a node could also serve one peer between them.
3. **One process a machine beyond about 256** still crosses twice in 8 MiB. A link costs 18 KiB before it has any credit to spare, of which 7 are its objects and its kernel's.
4. Drops at a port. Turns of 8 KiB should halve them, but blocks of 16 KiB are what the cores need.
