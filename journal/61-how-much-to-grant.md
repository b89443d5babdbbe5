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
| The window | grows from 128 KiB by 12% of what moves | restarts at 128 KiB, and is at least 96 |
| A loss | changes nothing | takes off half its size |
| One grant | a whole burst | a third of the window |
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

**Fewer packets did not buy the time that we expected.** [docs/scaling.md](../docs/scaling.md) has the runs. The
slowest machine is never idle, the job has a fifth of its core, and the others wait for it for the last fifth of the
phase. Four times the memory gained 7%. Our guess is that a lone small packet, such as a request or a grant, costs the
tunnel far more than one among many. Credit that is granted ahead, without a request, is the next design to try.

## An ordinary Ethernet

Nine two-core machines of 8 processes, with two hops. The rule was that of 42e2acf, or f63cd33 at an MTU of 9,000, and
**these runs were not repeated with two states**. Except under the cap, the windows stayed above what memory allows.
The figures are MB/s a node, before credit and then with it. Only the 9,000 rows have a delay and loss together.

| MTU | Network | The host's default is BBR | Cubic | With BBR kept |
|---|---|---|---|---|
| 1,500 | the least round trip, 1 to 2 ms | 100, 83; 95, 92 | 87, 88; 90, 85 | 88 |
| 1,500 | 2 ms more | 85, 83; 93, 98 | 93, 107; 98, 109 | 66 |
| 1,500 | 0.1% loss | 87, 88; 82, 83 | 101, 104; 91, 90 | 95 |
| 1,500 | capped | 16.2; 14.8 | 16.6; 15.6 | 14.2 |
| 9,000 | the least round trip | 167, 188; 158, 139 | 166, 182; 147, 157 | |
| 9,000 | 2 ms more, and 0.1% loss | 146, 149; 133, 120 | 162, 160; 142, 151 | |

So at this small shape, where frames were large already, credit costs up to a sixth. Swapping BBR for Reno is still right:
keeping it lost in three cases of four here, by 12% on the capped 17 machines, and by 14 to 18% behind a shallow queue.
It won under random loss.

**A shallow queue is the weak case.** Eight namespaces of 4 processes shared 12 cores of a busy machine, behind ports of
1 Gbit/s with queues of 128 KiB. These runs have the final rule, and 6 million items a process, in seconds.

| MTU | Default | Before credit | With it |
|---|---|---|---|
| 1,500 | BBR | 3.5, 3.4 | 3.9, 4.5 |
| 1,500 | cubic | 3.5, 3.5 | 4.0, 4.5 |
| 9,000 | BBR | 3.8, 3.2 | 4.2, 3.4 |
| 9,000 | cubic | 3.4, 4.1 | 5.6, 5.2 |

Fewer packets are lost with credit, and yet it is slower. A fixed window of 48 KiB lost almost none, and took 3.3 and
3.9 s beside the old code's 3.4 and 3.7. So the least window, 96 KiB, is probably too large for such a queue. It was set
for packets of 60,000 bytes, and should perhaps follow the packet size. That was not tried.
