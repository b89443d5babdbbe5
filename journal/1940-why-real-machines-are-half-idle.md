# Why does a node's memory set the rate on real machines, while the median machine is half idle?

## The question, written before the runs

Between namespaces a link fills to 71%, and to 93% with sending in turns. On 64 real machines it fills to 49% and 63%. One machine can't say why,
since it has neither their stalls nor their round trips. We sample every machine twenty times a second (its core, how late a timer wakes, its interface) and time
small UDP round trips during a phase. That tells four guesses apart:

1. Single machines stall for tens of milliseconds.
2. The slowest machine's core is full, and all others wait for it.
3. Round trips under load are far longer than the 1 ms of an idle network, so that credit bounds the rate.
4. Packets are lost, and TCP waits.

64 machines of 4 processes are the fewest that have the customer's memory for each peer.

## The answer: the slowest machine's core is full of packets

This is cd9029cf on 64 machines of one core, with an MTU of 60,000 and BBR. Each row is one run of `relay-bench`, and all verified. A user-space tunnel on each machine carries its traffic.

| Without a cap | MB/s a node | Idle: median machine, busiest | Mean packet sent, KB | The median machine had sent 98% at |
|---|---|---|---|---|
| Raw TCP, before and after | 57, 69 | 33%, 2% | 30 | 0.66 of the phase |
| 4 processes a node | 28 | 46%, 4% | 20.5 | 0.69 |
| ... 08f545a7 | 25 | 53%, 5% | 20.7 | 0.62 |
| ... in 32 MiB | 40 | 44%, 2% | 27.5 | 0.63 |
| ... without lanes | 33 | 48%, 5% | 27.1 | 0.75 |
| ... in turns of 16 KiB | 22 | 36%, 1% | 8.8 | 0.59 |
| 16 processes a node | 30 | 48%, 0% | 23.0 | 0.58 |

**The second guess holds, and our favourite, the stalls, does not.** In every run one or two machines have no idle time, since a quarter to two thirds of their core is stolen.
Such a machine receives at the others' pace, falls behind with its own sending, and sends the rest alone. Relay's own code has 8% of the median core, its system calls 9%, and the tunnel,
interrupts and theft about 35%. So the cost is for each packet, and memory sets the rate because it sets the length of a burst. Turns of 16 KiB, which won between namespaces, are the worst here.

Timers woke late by 0.1 ms at the median, 8 ms at 90% and 21 ms at 99%. Round trips were 2.5, 9 and 31 ms. Almost nothing was lost.

| Links of 160 Mbit/s | Share of the link | Round trip at the median, ms | Mid-phase, the median machine sends, of 20 MB/s |
|---|---|---|---|
| 4 processes a node; 08f545a7 | 48%; 48% | 20 | 13 to 15 |
| ... in 32 MiB; without lanes | 62%; 61% | 30 | 16 to 17 |
| ... in turns of 16 KiB | 62% | 62 | 19 |
| 16 processes a node | 69% | 62 | 17 |
| Raw TCP | Not done in 20 s | | |

Under a cap the third guess holds too. The queue stands in a shaper outside the machine, where no socket sees it, and too little is in flight for such a round trip.
Short turns fill the median link, but their packets fill the slowest core, and the last third of the phase is that machine's tail.

What follows for the design: sends of whole packets, no packets without items, a node's share in flight that covers 60 ms, and less work for a machine that is behind.
