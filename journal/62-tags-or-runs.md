# A tag an item, or runs sorted before the wire

## The problem

Between nodes each item has a tag of one byte, which names its sender and its target. That is 6% of
the bytes of a random update, and 11% of a packed {k-mer, 1}. If a gateway sorted its items first, it
could send counts instead, and the receiver could hand on whole runs without looking at an item.

## The options

All were built in f6025b1, and chosen there with `RELAY_X_RUNS`, 0 to 3 in this order.

- **Tags.** A block leaves in the order in which it was filled.
- **Restored.** The gateway sorts a block by tag as it closes it, stably, and then packs it if it can.
  The receiving link puts the tags back, and its porter sees records as ever.
- **Run by run.** The same bytes travel, but the receiving porter takes a run at a time: one look-up,
  and one test for room.
- **When congested.** As restored, but only while the gateway's window for sending says that the
  network is the limit. Otherwise tags.

Runs are short where it matters. A block holds 481 items at 256 x 16, and there are 256 tags. The
mean run was 10 items there, 54 at 16 x 16, and 239 at 8 x 4. Pairs of tag and count would cost 0.2
bytes an item at 10, and more than the tags if senders were well mixed. So the counts are in unary: a 1
for each item, and a 0 for each step to the next tag. That is 0.19 bytes an item at worst for such a block.

**Lending slices in place** was not built. A target's share of a block is about 480 bytes, from several
senders. Each slice would need a descriptor in shared memory, and the block and its credit would be held
until the slowest of 16 targets had pulled. Run by run shows no gain that would invite it.

## Measurements

Millions of verified updates a second, on a virtual machine with 32 AMD EPYC cores and emulated nodes.
**Other work was running**, and minutes passed between two ways of a round, so runs of one way often differ
by 15%, and at worst by half. Runs are in the order of their rounds. Ratios are of means, against tags
in the same rounds. A case gives the items that a process pushed. Wire bytes are for an item that leaves its node.

    RELAY_X_RUNS=1 relay run -n 4096 --emulate-nodes 256 relay-bench --items 1000000

| Case | Way | Runs | Ratio | Wire bytes |
|---|---|---|---|---|
| 256 x 16, 1 million | tags | 612, 528, 539 |  | 17.03 |
|  | restored | 570, 515, 540 | 0.97 | 16.21 |
|  | run by run | 559, 467, 443 | 0.88 | 16.21 |
| 256 x 16, hot, 100,000 | tags | 323, 211, 267 |  | 17.06 |
|  | restored | 289, 242, 228 | 0.95 | 16.24 |
|  | run by run | 251, 239, 216 | 0.88 | 16.24 |
| 64 x 16, 1 million | tags | 739, 736, 703 |  | 17.02 |
|  | restored | 709, 656, 601 | 0.90 | 16.17 |
|  | run by run | 760, 677, 576 | 0.92 | 16.17 |
| 16 x 16, 4 million | tags | 930, 970, 818 |  | 17.01 |
|  | restored | 895, 867, 802 | 0.94 | 16.16 |
|  | run by run | 856, 872, 772 | 0.92 | 16.16 |
| 8 x 4, 30 million | tags | 1058, 1026, 885 |  | 17.03 |
|  | restored | 739, 907, 908 | 0.86 | 16.15 |
|  | run by run | 998, 968, 685 | 0.89 | 16.15 |

With the link as the limit: 16 x 16 in a network namespace, whose loopback had an MTU of 9,000 and
`tbf rate 4gbit burst 256k limit 1m`. All nodes share that one queue, and it dropped 6 to 7 packets for each 100 that it sent.

| Case | Way | Runs | Ratio | Wire bytes |
|---|---|---|---|---|
| random, 1 million | tags | 29.9, 29.8, 30.0 |  | 17.05 |
|  | when congested | 32.2, 31.9, 30.9 | 1.06 | 16.28 |
| {k-mer, 1}, packed, 1.5 million | tags | 56.4, 51.4, 56.0 |  | 9.04 |
|  | when congested | 63.0, 61.2, 60.5 | 1.13 | 8.26 |

Runs of 250,000 random items were tried first, and were too short to tell: tags 17.4 and 28.4, restored
29.4 and 27.2, when congested 30.4. With a queue of 64 MiB, which dropped nothing, one such run each gave tags
30.5, restored 32.3, and when congested 30.9, at 16.74 bytes.

## The choice

**Runs when congested, and tags otherwise** (755ae4e). Where the link is the limit, 4.5% and 8.5% of
the bytes go, and the rate rises by at least as much. Where the processor is the limit, sorting is a pass
more and mostly loses. There it stays off: the final code sent 17.03 bytes an item at 256 x 16 (523 M/s) and
17.06 when hot (236 M/s), in one run each.

Run by run was removed. It was not clearly better than restoring, and it reached into the porter and every link.
What stays is an encoding beside packing, of about 250 lines, which works within the block and 16 KiB of stack.

## Wrong guesses

- *A pass fewer.* It is a pass more. The last hop needs the sender beside each item, so the receiver
  still writes every item by itself, and can't copy a run whole.
- *Far less work at a hot node.* No gain could be seen, though the noise there would hide a small one.
- *No drops, so no sorting.* Some blocks were sorted behind the deep queue too, presumably after
  needless retransmissions.

## Limits of this result

The aim of 16.3 bytes is met only while the network is congested. A link that is the limit but loses
nothing keeps most of its tags, and misses a gain of about 5%. A window that watched delay would mend that.
Machines with one core and a network that loses packets may pay for the sort and gain nothing; no real
machines were tried. Tags of two bytes, which groups wider than 16 have on three hops, are never sorted, and nor
are items of more than about 50 bytes, where the saving is under one part in 64.
