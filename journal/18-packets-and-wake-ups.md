# On small machines, count packets and wake-ups, not bytes

## The problem

On 32 one-core machines with 16 processes each, Relay moved half of what raw TCP did. With the buffers
that it would have at 256 nodes it moved a third. Rates here are single runs on 16 such machines with two
hops forced, which gives a process 15 sockets, as it has at 256 nodes.

## Packets

Their network is a tunnel that runs on the same core. Runs that differ in packets and little else put a
full packet at about 290 us, and a bare acknowledgement at about 175. Raw TCP sent 1.3 packets for each
60,000 bytes. We sent 3.5 to 5.

| Frame | Receive buffer | Send buffer | MB/s a node |
|---|---|---|---|
| 34 KiB, with segments capped at a quarter of the buffer (as it was) | 102 KiB | 102 KiB | 41 |
| 34 KiB | 102 | 102 | 49 |
| 43 KiB | 180 | 48 | 60 |
| 56 KiB | 140 | 48 | 71 |
| 56 KiB | 260 | 260 | 71 |
| 56 KiB | the kernel's own sizing | | 72 |
| Raw TCP | | | 108 and 133 |

So the frame should be as large as it can be and travel as one packet, and the send buffer hardly matters.
Linux keeps a packet under half the receiver's window. A socket now holds two and a half frames for
receiving and half of that for sending, and rings get what is left. At 256 x 16 frames grew from 34 to 51 KiB.

The cap on segments had cured a hang: a segment larger than the window never leaves. Limiting each *write*,
with `MSG_EOR` so that the kernel joins no two, cures it as well. It also bounds by how much a queue can
pass its limit, which P9 has to count.

## When does a forwarder flush?

Here a frame takes 200 ms to fill. The timers that tell a stream from a conversation had been set on a
machine where it takes one. Worst was a gateway whose own process had closed: it took the stream to be
ending, and flushed after every lull of 100 us, for as long as the slower processes went on.

| Design | For each frame's worth of bytes: calls of `advance`, yields | Items pulled at a time |
|---|---|---|
| Scale the timers by how long buffers take to fill (9ae35c4) | 15.9, 8.4 | 1,345 |
| **Let the sender say that more is coming** (b045dff) | 1.9, 0.3 | 9,806 |

The first failed because a ring fills in bursts, quickly, and then waits for the next frame. Its fill time
says nothing about the gaps. But the sender knows: a buffer that leaves because it is full has another item
behind it. One bit in the frame or the ring says so. A forwarder waits for full buffers while any link has
made that promise, and the part-filled buffer that ends a stream takes it back, so the end costs no wait.

## Wake-ups

Every block that was handed over woke its reader, who pulled a few hundred items into a cold cache. Pulling
cost 23 ns an item at 16 x 16 on 32 cores, six times the cost of sorting. On a shared core a ring now wakes
its reader only when it is nearly full or flushed, and the reader leaves all its rings alone until one of them
asks. With the other changes, context switches fell from 77 a frame to 13. Holding pulls back by a timer
instead gained 7% on 32 cores, and left the wake-ups.

`SCHED_BATCH` and `SCHED_IDLE` again changed nothing beyond the noise.

A process alone on a one-core machine used to spin as if the core were its own, which starved the network.
It now counts the network as a second process.

## Packed frames

Packing halved the bytes of {k-mer, 1} items and so saved no packet at all. A packed frame now waits in the
buffer while the room that it freed is filled (ca17fcf). On eight two-core machines that gave 17.7 and 18.3
million items a second a node, against 17.2 before and 13.9 unpacked. We had hoped for more. What is left is
work for each item, which packing adds to.

## What is left

Between 2.4 and 2.8 packets a frame: the frame, its acknowledgement, a window update where the reader is
behind, and about 0.35 for keepalives. Raw TCP sends bursts of four packets with one acknowledgement, which
8 MiB does not allow on 255 connections a node. Given 32 MiB, Relay sent 1.9 and was a third faster. Timing
each end's frames so that they carry the other's acknowledgement might save half a packet. It was not built,
since only networks as costly as this one would gain.

## A stall after a long pause

A paused process's kernel may drop a segment that its own window allowed. The sender then backs off for up to
two minutes ([40-scale.md](40-scale.md)). We capped the back-off at a quarter of the timeout
(`TCP_RTO_MAX_MS`), reckoning that fifteen retries would still outlast a cut. That was wrong, and the cap is gone.
Once the window has shrunk to nothing, Linux does not count retries. It gives up after a silence of twice the cap.

| On Linux 6.18, in that state | With the cap | Without |
|---|---|---|
| Two bare sockets, a cap of 7.5 s, a cut of 20 s | timed out | survived |
| The same, a cut of 9 s | timed out | not run |
| A jammed job of 12, a timeout of 10 s, a cut of 6 s (`tests/cluster/jam_test.py`) | `broken_link`, 4 of 4 | done, 3 of 3 |

The same rule holds for the kernel's own cap of two minutes, so a lost retry after four minutes should
break the connection. We have not seen it happen there, but have at the later cap of 30 s: [bug 268](bugs/268-lost-retry-at-a-shrunk-window.md).

### Steady retries

On Linux 6.18 we found two ways to the drop. Packets may turn smaller than those by which the window was
reckoned. And a listener promises every new connection 64 KiB, before Relay has limited the socket: with the
34 KiB of 1,000 x 16, a pause at the very start is enough. A steady stream into a jam dropped next to nothing.

| Option | Trial | Result |
|---|---|---|
| `TCP_WINDOW_CLAMP` at 3/4, 1/2 and 1/4 of the buffer | Bare sockets of 128 KiB whose packets shrink to 576 bytes | 4 of 4 dropped, each time. It limits a promise, and not their sum |
| Credit: stop at a share of the buffer | The same | 0 of 4 dropped at 20% to 80%, and 4 of 4 at 90% |
| A kick on waking: read, send a byte, set the sender's options again | The same, just after the sixth retry | The retry came after 14 s all the same |
| A finer window scale on the listener | 8 jammed processes, sockets of 8 to 128 KiB | Fewer drops only at 8 KiB |
| **`TCP_THIN_LINEAR_TIMEOUTS`** | See below | No back-off while under four packets are unacknowledged |

The last is one socket option. It spares a sender the back-off for its first six retries, and since retries
into a shrunk window are not counted, those never run out. It sends nothing unless a packet was lost. A stuck
connection then sends one packet every 0.2 s for as long as the pause lasts.

Six processes with sockets of 34 KiB were jammed, and three of them stopped. These are single runs.

| Pause | MTU | From waking to `done`, before | After |
|---|---|---|---|
| 90 s | 60,000 | 20.1 s | 0.2 s |
| 60 s | 60,000 | 50.0 s | 0.2 s |
| 60 s | 9,000 | 50.1 s | 0.2 s |
| 60 s | 1,500 | 48.0 s | **48.0 s** |
| 345 s, with a cut of 20 s | 60,000 | ended unfinished after about 75 s | 0.2 s |

Speed is the same within the noise. On ten cores the medians of seven runs were 258 million updates a second
before and 269 after at 8 x 4, and 233 and 241 at 16 x 16.

**So this is not the whole cure.** With small packets a drop often takes four or more, and that connection
backs off as before. [24-the-end-of-the-window.md](24-the-end-of-the-window.md) has the rest.

### A jam alone broke connections

These trials showed a worse fault. When both ends of a connection have taken back some window, each may discard
the other's acknowledgements. Relay saw six unanswered retries and a long silence, and gave the connection
up: 3 runs of 3 in `LongJam` (`tests/cluster/jam_test.py`), with no fault but small packets. A link now excuses
the retries that left while it had bytes to read, and 7 of 7 finished. One connection that is really cut, in
one direction or both, was found after 14.3 s before and after, with a timeout of 2 s.

## What a review found

Two waits outgrew P8. A held frame waited for each later window to fill, and each of those had its own
100 ms. In a steady stream of 16-byte items to three nodes, the first took 409 ms to arrive if one byte
varied. If none did, it came with the close, after 4 s. A window now inherits the age of what is held: 103
and 111 ms. And a ring on a shared core woke its reader only when nearly full, which under a large memory
bound is many more than four buffers. It now counts them.

P9 held. Twelve nodes were jammed with unpacked items, and `ss -m` was read 24 times. The table has the
most that any socket held, in KiB, at the buffer sizes of two large jobs.

| Packets | 256 x 16: received, to send | 1,000 x 16: received, to send |
|---|---|---|
| Counted in the bound | 181, 118 | 49, 33 |
| Loopback's own | 128, 104 | 34, 29 |
| MTU 1500 | 125, 104 | 33, 30 |
| MTU 1500, without segmentation offload | 127, 66 | 35, 18 |

No process passed 75% of its bound.
