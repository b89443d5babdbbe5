# A slow host leaves its slices to the others

## The problem

On 256 machines of 16 processes, half of the nodes had pushed all their updates after 12.8 s, nine tenths after 14.5 s, and the last after 28.5 s.
That one had lost two thirds of its processor to a neighbour. It must take in its keys' updates in any case, but any other could make its slices.

## The design

Shares stay fixed, so a calm phase needs no message to go on. Each process tells rank 0 when it has made its share, and once half have, rank 0 tells the rest how long that took.
One whose unbegun slices would take it a second longer than two usual slices then stops. At that [stop](1870-a-long-phase-commits-its-slices.md) the rest is dealt out again, and the stragglers come last.

The hints only say when to stop, so a late or wrong one can't change a result. They use the `State`'s own conveyor, which the turns of the `Updates` advance every 5 ms.

| Option | Why not |
|---|---|
| Tickets from a counter, asked for a slice ahead | Every slice would wait for rank 0 and for each hop to it, and a process that reads its input serves nobody. A slow process would also hold two slices at the end |
| Steal from the back of a share | It saves one drain of the links. But who has which slice would then be a protocol, on which every result depends |
| Deal by the pace that a timed stop has measured | The main job is over before its first stop |

## What it gains

`relay-phase --updates 2e6 --slices 16`, on eight namespaces of two processes with links of 25 Mbit/s and 1 MiB of buffers. One host sends at only 8 Mbit/s. One run each.

| | Seconds, with a commit of 8.6 s |
|---|---|
| A plain phase | 41.9 |
| Resumable, with tallies | 41.9 |
| With commits of slices | 41.0 |
| And with the hints | 30.5 |

Half of the hosts of the plain phase had pushed all after 20.2 s, so that and the commit are the roofline: 28.8 s.
With a host that ran a tenth of the time, on a machine that was itself overloaded, nobody was far behind, and nothing changed. What it gains on many machines has not been measured by itself.

## What is left

A stop waits for the slices that have begun, so with four for each process a quarter of the tail stays. A host that is slow to receive holds up all others, and gains nothing.
It needs a smaller share of the keys (`set_weight`), and its part of the commit is as slow as ever.
