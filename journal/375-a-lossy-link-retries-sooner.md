# A link that loses packets retries sooner, and is not paced

## The problem

With 5% of one host's packets lost, a phase that takes under a second took 28. `nstat` showed 1,223 retransmission timeouts and 3,268 probes
for a lost tail, where raw TCP had 36 and 131. A timeout lasts at least 200 ms, and so does the wait for a probe when one packet is in flight. Meanwhile that link's blocks fill the pool, and
every process stops. Raw TCP's other connections go on, and it has the host's BBR, which keeps its window under loss. Relay [uses Reno](162-pacing.md).

The hosts were namespaces on a bridge, on four Intel cores of **a busy, shared machine**, with Linux 7.3 at 250 ticks a second and no added delay. nftables dropped packets at random, both ways at one
port. Unless a row says otherwise, the MTU was 1,500 and a packet on the bridge held up to 16 segments, which were lost together. A cap is `tbf` with a burst of 64 KiB, at both ends of each host's link.
Variants ran in turn, and each of Relay's runs was verified. The times are seconds.

## The options

af81fdb2 has them all, behind switches. This is 8 x 2 with 10 million items a process and 5% loss, from several series, in which raw TCP took 1.33 to 2.12.

| Option | Seconds | Timeouts |
|---|---|---|
| Before (cef35c67) | 27.8 | 1,223 |
| Never paced | 7.04 | 390 |
| `TCP_RTO_MIN_US` of 8 ms, from the start | 5.81, 7.18 | 1,041 |
| ... on all of a gateway's links, once it is congested | 6.23, 6.75 | 1,129 |
| ... at both ends of a link that has lost something | 6.45, 6.36 | 1,086 |
| **That, and not paced** | 2.30, 2.30, 2.57, 1.95 | 410 |
| From the start, and not paced | 1.79, 1.89 | 424 |
| ... and acknowledgements are not delayed after a write | 1.90, 1.91 | 450 |
| ... and an empty frame follows data that is unacknowledged after 0.3 ms | 2.60, 1.74 | 442 |
| Lossy links retry sooner, and a congested gateway changes to BBR | 1.98, 1.53 | 225 |

- **We expected the timeout to be the whole cause. Pacing cost as much.** It nearly tripled the timeouts, also with one segment a packet (665 for 215). We did not find out why.
- **Empty frames as probes** would work on any kernel, but gained nothing. Alone they took 25.5 s at 8 x 4, beside 8.5 to 9.9 for the shorter timeout. We believe that a full window holds the probe back too.
- **BBR wins under random loss and loses behind a shallow queue:** 0.78 of the link for 0.92, at 8 x 4 and 300 Mbit/s, with five times the retransmissions. A gateway can't yet tell the two apart.
- **A short timeout from the start** also shortens the delay of acknowledgements: that timer fired 3,946 times for 840 behind deep queues. So clean links keep the long one.
- **Both ends must change**, or one retries while the other still holds its acknowledgement back. Frames already tell a receiver of losses, so the protocol is as it was.

## The choice

Both ends of a link shorten the timeout at its first certain loss, for good. A congested gateway no longer paces if its node has [so few connections that TCP finds the rate](61-how-much-to-grant.md#an-ordinary-ethernet).
With more it still does: at 12 x 4 with an MTU of 9,000, not pacing gained no time and lost a quarter more packets. Before Linux 6.15 nothing changes.

`DeafnessWatch` counts retries, and three now fail within a fifth of a second. Its verdict already waited as long as slow retries would take. Its early report of silence now does too.

| 5% loss at one host | Raw TCP | bba8e21 | Now | Medians over raw TCP's |
|---|---|---|---|---|
| 8 x 2, 10 million | 2.12, 2.08, 2.07 | 31.6, 31.1, 30.6 | 2.96, 4.42, 3.76 | 15.0; **1.8** |
| ... 40 million | 5.00, 5.54, 4.07 | | 8.94, 9.00, 8.42 | **1.8** |
| ... 4 million, one segment a packet | 3.84, 3.48, 4.23 | 15.8, 15.8, 17.6 | 1.89, 1.86, 2.52 | 4.1; 0.5 |

**So the floor of 1.3 is missed where segments are lost in runs**, and met where they are lost singly. With BBR the second row took 4.77, 4.40 and 4.06.
Among many connections (12 x 4 on two hops, MTU 9,000, 2 million) it took 1.58, 1.59 and 0.92, where cef35c67 took 4.74, 1.96 and 2.92.

| Capped | Queue | Raw TCP | bba8e21 | Now | Share of the link: bba8e21; now |
|---|---|---|---|---|---|
| 8 x 4, 1 Gbit/s | 1 MiB | 2.86, 2.86, 2.85 | 3.07, 3.05, 3.10 | 3.08, 3.12, 3.11 | 0.91; 0.90 |
| 8 x 4, 1 Gbit/s | 128 KiB | 5.31, 3.64, 5.12 | 4.08, 4.09, 4.13 | 4.03, 4.08, 4.40 | 0.69; **0.69** |
| 8 x 4, 300 Mbit/s | 128 KiB | | 3.59, 3.45, 3.51 | 3.39, 3.41, 3.46 | 0.89; 0.92 |
| 16 x 16, 200 Mbit/s | 128 KiB | | 2.89, 2.83, 2.97 | 2.77, 2.89, 2.78 | 0.87; 0.90 |

The share is the items' bytes over what TCP could carry. In the second row cef35c67 had 0.67, which is within the noise of the others. That row has only some 20 timeouts, and
19 drops of 20 are in the sender's own queue, which holds five of its largest packets, or 1 ms. We believe that eight processes a core can't refill it in time. A window of 128 KiB a node cut those drops
at 300 Mbit/s, but reached only 0.85. Among many connections (12 x 4, 250 Mbit/s, 128 KiB) the share is 0.77, for 0.76 at cef35c67.

A link that loses nothing runs none of the new code. On clean links, 8 x 2 took 0.92, 0.98 and 0.96, where cef35c67 took 0.83, 0.83 and 0.68.
Six more runs each gave 0.81 to 1.05 and 0.84 to 1.12, so this machine shows no difference.

## What is left, in order

1. Tell random loss from a full queue, and change to BBR only for the first. Behind shallow queues, few connections resent 0.2 to 1.6% of their segments, so the rate of loss may do. A host with a slow link must not pass for a lossy one.
2. Run it on real machines, where round trips vary and a needless timeout is likelier. Time the shallow queue with a core for each process.
3. The endgame's tree never looks for losses, and a link counts them only from half a block. So short epochs still wait 200 ms for each lost note.

## Traps

- Raw TCP's time under loss is that of its unluckiest connection. Two runs in a row took 5.0 and 10.4 s.
- `gso_max_segs` decides who wins. Give it with any figure.
- Waiting processes yield rather than sleep, so busy cores don't show that the processor is the limit.
- When the machine was at its busiest, deep queues fell to 0.70 to 0.77 for every version.
