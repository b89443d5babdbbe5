# Counts travel in runs, in the map's own conveyor

## The problem

On real machines the link or its packets are the limit, and a count took 9.5 bytes. [Bundles](291-bundles-without-a-switch.md) took 6.3 to 6.8, but needed 64 nodes,
a second conveyor and a phase that was not resumable.

They also left skew alone. The headline's hottest key gets 0.7% of all updates. Among 256 nodes that is 2.8 times a node's share for its owner's link, and too little for
[helpers](290-helpers-without-a-switch.md) to notice in 512 samples.

## The roofline

A sender that holds N keys can save about log2(N) - 1.44 bits of each, however the keys are split among owners. The code of Elias and Fano saves log2(N) - 2.
The owner follows from a hash of 64 bits, so the two spare bits of a 31-mer are lost. With N = 2^20, which takes 8 MiB, that leaves 46 bits or 5.75 bytes.

## The options

| | Bytes a key, calculated | Verdict |
|---|---|---|
| Code each block at the gateway | 5.9 in blocks of 16 KiB, and 6.15 in those of 4 KiB at 256 nodes | Holds nothing, and takes no memory. But credit is counted in blocks, so no more keys would be in flight, each hop would still move every key, and a hot key would be summed only within a block |
| Make every item of the map a cell of 200 bytes | 6.2 | A lone update would take a cell |
| Runs in narrow records | 6.6 with tags | Mixes freely with single counts, but has twice the records, and nowhere to mark a run's start |
| **Runs in wide records** | 5.79, and 6.15 with tags | Chosen |

## The design

- `update()` leaves a key in an intake of 256. From there hashes go into bins of up to 255, which take as much memory as the conveyor. A full bin leaves as one run.
- A run has any length, so the end of a phase sends short runs and not single updates. The first limit of each bin is random, or the network would stand idle until all filled at once.
- The sort that codes a run also finds its repeated keys. Each then costs two bytes more. A bin that one key has filled leaves as a plain sum.
- A run's first record has a key that its receiver does not own, as the helpers' signals have. So no update is ever mistaken for one, and other senders need no escape.
- Nothing of the same sender comes between a run's records. Hops cut runs anywhere, so the receiver keeps an open run for each sender.
- The bins never wait. When the conveyor has no room, the key goes alone, by the path that has always waited, or been refused.
- A bin with several owners, as after a regroup, leaves as a run for each.
- A gateway [leaves out the tags](../src/link/stretches.hpp) of a block that has long stretches of one tag. That takes no sort, so it is always done.
