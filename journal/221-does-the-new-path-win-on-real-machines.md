# Does the half-built data path win on real machines?

## The question, written before the run

The path between nodes is being tuned on one machine, where loopback never loses a packet and 128 processes share a core. Lanes, fewer wake-ups and
links that are paced only under congestion may all win there and lose on a network with queues and delay. One machine can't say.

The smallest cluster that has three hops, lanes and many links a gateway is about 64 machines of 16 processes. We time bba8e21, the new path and raw TCP in
turn, three times, on uniform traffic, and then with a hot target and empty epochs. If the new path is slower than bba8e21 in any of them, it does not become the default as it is.

## The answer

It does not lose there, and it gains little. This is 040be01b on 64 virtual machines of one core each, whose traffic passes through a tunnel on that same core. Their processors differ by up to twofold. Every run was verified.

| Seconds | bba8e21 | 040be01b | Gain, by medians |
|---|---|---|---|
| 2 million updates a process | 9.34, 10.66, 9.41 | 9.03, 7.99, 10.03 | 1.04 |
| ... with lanes off | | 7.75 | |
| ... raw TCP, the same bytes | 5.22, 4.42 | | |
| A hot target, 150,000 a process | 5.05, 4.14, 4.81 | 4.50, 4.29, 4.54 | 1.07 |
| An empty epoch, at a round trip of 1.0 ms | 0.0273 | 0.0193 | 1.41, from one run each |

The ranges overlap, so only the empty epoch may be a real gain. Both versions reach about 0.52 of raw TCP.

- **Relay is about a fifth of the median machine's core** (11% in user space, 9% in the kernel), and the tunnel and stolen time about half. So saving Relay's own cycles can give little here.
- **The median machine is idle for 19 to 36% of the phase,** and the busiest for under 4%, as it is under raw TCP. So the slowest machine's core sets the pace. Up to half of a machine's time is stolen.
- The new path retransmits half as much on uniform traffic, and three times as much with a hot target.
- With a hot target, and in empty epochs, the others use more processor than before, since they yield where they slept.
- The one run without lanes was the fastest. A series that times both ways is owed before lanes are credited with anything on real machines.
