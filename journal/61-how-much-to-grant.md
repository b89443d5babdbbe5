# How much to grant: large bursts until losses are steady, then small ones

## The problem

Where packets cost CPU, large bursts win. Where the link is the limit, they overflow its queue. One set of
defaults has to serve both, and a gateway knows nothing of the other gateways that share its node's link.

The machines here have one core, which also runs a tunnel that charges by the packet. Packets hold up to
60,000 bytes. *Capped* means 160 Mbit/s each way for each node. Bursts of UDP showed a queue of about 1 MB
in each direction, which is 50 ms, or 17 full packets for 16 gateways. Every run with a time below was
verified. They are single runs, and the slowest machine's speed wandered by a quarter within minutes.

## The options

- **Fixed windows** of blocks in flight, for the whole gateway.
- **AIMD** (57561ab): a window for grants and one for sending, each cut to 0.6 at a retransmission.
- **Relentless**: each lost block takes one off the window, which grows slowly. At the receiver only
  (a5b70fd), or at both ends (f5b6b51, 42e2acf, 796e36d).
- **Two states** (4830377): no limit but memory until losses are steady, and then a small window.
- **Delay** was not built. An uncapped machine that is short of CPU has round trips of 20 to 50 ms too, and
  there it is large bursts that help.

The first trials had 17 or 32 machines of 16 processes and two hops, so 16 or 31 links a gateway. The first
column had 500,000 items a process (fixed and AIMD windows as of 57561ab), and the others 600,000 and 2 million.

| Rule | Capped, 17: seconds (retransmissions a node) | Capped, 32 | Uncapped, 17 |
|---|---|---|---|
| Before credit (3a3a0eb) | 10.2 (2,900) | 13.8 | 13.1 |
| Fixed, 16 KiB | 21.6 (1) | | |
| Fixed, 32 KiB | 13.2 (14) | | |
| Fixed, 64 KiB | 9.7 (36) | | |
| Fixed, 96 KiB, at the receiver only | | 10.0 | 14.6 |
| Fixed, 128 KiB | 8.6 (190) | | |
| As large as memory allows | 9.7 (1,000) | | 11.3, 11.7 |
| AIMD | 8.9 (125) | | 11.7, 12.8 |
| Relentless, at the receiver only | | **11.9, 12.0** | 12.1 |
| Relentless, at both ends, in 11 settings | | 10.0 to 10.9 | 12.3 |

- **A sender needs a limit too.** One that falls behind is granted to by everyone, and overflows its own queue.
  The worst node had 450 and 700 timeouts, and their back-off left the job idle for the last two seconds.
- **AIMD is cut by stray losses.** Uncapped, its windows averaged 410 KiB of a possible 670.

We chose Relentless at both ends on these figures. **It missed the floor on 256 machines**, at 0.69 and 0.66
of the link. The next table has 256 machines, capped, and 700,000 items a process, which the link could carry
in 8.9 s. The rate is the median node's on the wire, in the middle of the phase, of a possible 20 MB/s.

| Rule | Seconds | MB/s | Bytes lost |
|---|---|---|---|
| Relentless at both ends, in parts of at most 56 KiB after a loss | 13.8 | 16.5 | 3.4% |
| ... with a gentler start, and a cut at the first loss | 14.7 | 17.0 | 3.2% |
| Fixed, 64 KiB in parts of 32 | 12.2 | 19.5 | 0.1% |
| Fixed, 96 KiB in parts of 48, at the receiver only | 11.0 | 19.3 | 1.0% |
| Fixed, 128 KiB in parts of 32 | 11.5 | 19.9 | 0.6% |
| **Two states** | 12.3 | 18.7 | 1.3% |
| ... congested at the first loss | 12.0 | 19.4 | 1.1% |
| ... with half the growth at the start, and only whole parts | 12.7 | 18.3 | 1.3% |

A gateway moves 1.25 MB a second there, and sees a loss every second or two. That is too few to steer by. Its
windows overshot at the start and were still falling at the end. Losses were also looked for only before a
link's next burst, which could be four seconds later. But two losses are enough to choose between two settings.

## The choice

One window for each gateway, fed by the losses of both directions. A sender looks for them every 100 ms, and
tells the receiver. It counts only what two looks have seen, since most retransmissions on the uncapped network
prove needless. Uncapped, the count of gateways that took the network for congested was zero on every machine.

| | Clear | Congested |
|---|---|---|
| Begins | at the start, or when the window has regained 512 KiB | when losses exceed 0.5% by 72 KiB |
| The window | grows from 128 KiB by 12% of what moves | restarts at 128 KiB, and is at least 96; [less with small packets](#an-ordinary-ethernet) |
| A loss | changes nothing | takes off half its size |
| One grant | a whole burst | a third of the window, but at least a packet |
| Unacknowledged | as memory allows | one and a half windows |
| A chain leaves | when it is long, or the pool is low | as soon as it fills a grant |

A congested window grows by 256 bytes for each window's worth that moves, and that step doubles after each 64
without a loss. A fixed small window is still 5 to 10% faster on the capped network, since it has nothing to find out.

## What mattered besides

| Change | Evidence |
|---|---|
| Gateways begin with different links (5e4357a) | All chains tie at first, so all nodes chose one peer. The median node's first second went from 4 to 17 MB/s. |
| Acknowledgements are delayed after each write | After an idle spell Linux acknowledges every packet. On 256 machines, 44,000 packets a node for 47,000, and on the worst 51,000 for 58,000. |
| One grant covers a burst and the standing credit after it, and bursts are not split | 40,500 packets for 44,000 |
| A grant takes a request along if the chain is half a burst (5f8a44b) | 38,000 for 40,500. The code before credit sent 51,000 to 53,000. |
| A link in flight has stalled after four usual waits (f63cd33) | With a shallow queue, a fixed 10 ms gave 3.6 and 3.7 s for 3.9 and 4.1. The adaptive form was measured only on a busy machine, and **its gain is not shown**. |

These changed nothing beyond the noise on 256 machines: blocks of 16 KiB, half the receive buffer, and a third more
credit at the pool's expense. Acknowledging at once did not help a sender's window.

## Why the floors on real machines are missed

**Fewer packets did not buy the time that we expected.** The slowest machine is never idle, and the others wait for it. We guessed that
lone requests and grants were its cost, and built a second design, in which a request brings credit for the other direction along,
and the peer returns what it can't use at once (e6cdbdf, with `RELAY_X_OFFER=1`). It was removed.

These are 256 machines, uncapped, with 4 million items a process. The time wanders with whichever machine is slowest, so the table also
has the seconds of processor that the median machine spent, and its packets. Single runs, within half an hour.

| Design | Seconds | Processor: all; the job's | Thousand packets |
|---|---|---|---|
| Before credit (3a3a0eb), five runs | 23.2 to 31.4 | 13.2 to 14.9; 4.2 to 4.7 | 52 to 55 |
| **Request and grant** (d674cfa), three runs | 21.7 to 22.4 | 12.0 to 12.3; 3.6 to 3.7 | 40 |
| ... written frame by frame, as the next four rows were | 23.1, 24.6 | 12.9; 3.9 | 45 |
| Credit that is offered with a request | 22.7 | 12.5; 3.9 | 44.5 |
| A smaller receive buffer, to get fewer acknowledgements | 22.6 | 12.7; 4.0 | 44 |
| Larger pools within the node, at the gateway's expense | 23.2 | 13.1; 3.9 | 48 |
| No bound on what a sender's kernel holds, which would break P9 | 21.8, 22.4 | 12.5, 12.7; 3.8 | 43 |
| The prototype, in which the gateway sorts | 19.3 | 10.8; 3.1 | 43 |
| The prototype, in which the sender sorts, for 256 nodes at once | 18.5 | 10.1; 2.3 | 43 |
| Request and grant in 32 MiB | 17.2 | 8.9; 2.2 | 37 |
| Raw TCP | 11.9, 12.7 | 5.8, 6.1; 0.5 | 41 |

The guess was wrong: Relay sends no more packets than raw TCP does. It has three times the context switches and twice the
interrupts, because the tunnel and 16 processes take turns on one core, and each turn starts with cold caches. What shortens the phase is
longer turns, and so more memory. The prototype has no failure detector and no bound on its kernel's memory, and gives 5.7 MiB to
its pools where Relay can give 5.0. It is the only design in 8 MiB that reaches about 1.3 times the old rate.

Into a hot node, more credit (12.6 s) and no prompt acknowledgements (12.0 s) did not beat the same code without (10.5 and 11.9 s). That
node is never idle either, and spends 1.7 s in the job and 4.7 s in the network, where raw TCP spends 0.2 and 3.3.

On one machine at 256 x 16, offered credit took 12.0, 10.4 and 10.8 s against 11.6, 10.9 and 10.5. Larger pools within the node gained
3 to 5% there in three rounds, which they lose on real machines. A fifth of that machine's time is the benchmark's own table, which
is cold at each turn.

## A grant is at least a packet

The [mends to credit's waits](70-what-credit-waits-for.md) cost the capped network its floor. These are 256 machines with 1.5 million
items a process, which the link could carry in 19.1 s.

| Rule while congested | Seconds | Thousand packets a node |
|---|---|---|
| Before those mends (b9a677a) | 25.0 | |
| Grants of 40 KiB, each acknowledged at once | 27.1, 28.0, 27.3, 26.2 | 50 to 54 |
| ... not acknowledged at once | 24.1 | |
| **Grants of at least a whole packet** (b9db835) | 23.0, 23.7; and later 23.3, 25.0, 26.7 | 37 |

## An ordinary Ethernet

Nine two-core machines of 8 processes, with two hops, at b9db835. The figures are seconds for 3 million items a process, or 4 million at
an MTU of 9,000: before credit, and then with it.

| MTU | Network | The host's default is BBR | Cubic |
|---|---|---|---|
| 1,500 | the least round trip, 1 to 2 ms | 4.94, 4.45; 4.77, 5.04 | 4.52, 4.57; 4.98, 4.82 |
| 1,500 | 2 ms more, and 0.1% loss | 7.55, 7.89; 7.69, 8.08 | 5.52, 5.50; 5.92, 5.91 |
| 9,000 | the least round trip | 3.94, 3.69; 3.96, 3.74 | 3.31, 3.28; 3.51, 3.38 |
| 9,000 | 2 ms more, and 0.1% loss | 4.56, 4.63; 4.39, 4.61 | 3.80, 4.11; 4.25, 3.91 |

So at this small shape, where frames were large already, credit is from 5% faster to 13% slower. With an earlier rule (42e2acf) it cost up to a sixth.
Swapping BBR for Reno was tried again then: keeping BBR lost in three cases of four at an MTU of 1,500, by 12% on the capped 17 machines, and by
14 to 18% behind a shallow queue. It won under random loss.

**A shallow queue was the weak case.** Namespaces on one quiet machine had ports of 1 Gbit/s with queues of 128 KiB. The host's default was
BBR, which Relay swaps for Reno; cubic and a delay could not be had there. These are MB/s of payload a node, of a possible 112 to 116,
after [the mends to credit's own waits](70-what-credit-waits-for.md).

| The congested window | 8 x 4, MTU 1,500 | 8 x 4, MTU 9,000 | 16 x 16 on two hops, MTU 1,500 |
|---|---|---|---|
| Before credit | 101, 101 | 109, 103 | 97, 92 |
| At least 96 KiB a gateway | 85, 87 | 95 | 85 |
| At least 32 KiB | | | 92 |
| At least 256 KiB | 94 | | |
| None | 99 | 101 | 82 |
| At least 640 KiB a node (d674cfa) | 87, 76 | 80, 80 | 93, 89 |
| **The same, but none where TCP can do it alone** | 100, 101 | 102, 102 | unchanged |

The queue is the node's, so the least window is a share of it, but never under 32 KiB or 1.6 packets. And the window is needed only
because TCP can't go below two packets a connection. Where those of all a node's connections fit 640 KiB, TCP finds the rate better.
