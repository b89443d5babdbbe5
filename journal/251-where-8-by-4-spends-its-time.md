# Why is 8 x 4 no faster, when the prototype is?

## The problem

With a core each, 8 nodes of 4 run at the rate of bba8e21, and the floor is 1.5 times that. **It is still missed.** These are ns of processor an item in the timed phase,
from single profiles on 32 threads of Zen 3. The switches and the profiler are in d6d8f921.

| | The prototype, with tags and a sort | Relay | ... lending, in the bound's sizes | ... lending, in 16 MiB |
|---|---|---|---|---|
| Millions a second | 1,430 | 859 | 943 | 1,073 |
| Make and push | 4.7 | 4.6 | 5.5 | 5.6 |
| Pull and apply | 3.4 | 4.2 | 3.9 | 4.1 |
| Sort and checksums | 3.5 | 6.6 | 6.1 | 4.7 |
| Stage | 1.3 | 1.4 | 1.5 | 1.7 |
| Other user time and yields, mostly waiting | 2.9 | 4.5 | 5.0 | 3.7 |
| The kernel's copies | 2.0 | 6.8 | 2.3 | 2.9 |
| The rest of the kernel | 4.5 | 8.9 | 9.6 | 7.0 |

Each column is the better of two runs, or as good: the others gave 1,366, 861, 936 and 944.
The last two columns also [sort in batches](250-sorting-in-batches.md), and have their pools rounded up to huge pages, which passes the bound.

So of the 15 ns between the first two, **9 are the kernel's**, 3 the sort and the checksums, and 1.6 waiting. Without `splice` the prototype, in its best form, gives only 903 to 937.
With it, a cell for each target gives 1,336 to 1,596, where tags give 1,245 to 1,430. Both pin their processes. The slow tail is no cause: the median process had pushed
its last item at 0.92 of our phase, and at 0.86 to 0.89 of the prototype's.

## The options

Millions a second, in two runs each. Relay gave 858 to 919.

| Design | M/s |
|---|---|
| The pool on huge pages; with the batched sort, on another machine | 962, 904; 851, 888 |
| ... and rings of 256 KiB | 871, 912 |
| ... and `pause` while idle | 872, 889 |
| Lending bursts of 48 KiB, each with its receipt | 881, 903 |
| ... with receipts that wait up to 1 ms for a frame | 943, 936 |
| ... and bursts of 96 KiB | 950, 951 |
| 16 MiB and cheaper credit: lent bursts of 256 KiB, rings of 512 | 1,010, 985 |
| ... with the batched sort and `pause` | 1,018, 996 |
| ... and blocks of 60 KiB; and a stage for the network's blocks | 994, 1,010; 978, 1,065 |
| ... and turns a quarter as long; four times as long | 979, 934; 875, 923 |
| One hop, so no sort, lent and staged: in 32 MiB; in 8 | 1,239, 1,157; 913, 969 |

**Our wrong guess** was that more credit would close the gap. The prototype keeps its rate with a fifth of its credit, with bursts of 64 KiB, and with our checksum.
It loses a sixth without streaming stores into the lent pages, and our push pays 1 ns for that too. With a stage, our checksum pays 1.1 instead, since it reads the block back from memory.

None was kept. The best within the bound's sizes gains 8%, and it has met no capped link.

## A hot target

bba8e21 gave 407 to 447 in five runs, with a median of 429, and Relay 399 to 455, with 408. The batched sort gave 406 and 404. **So about 5% are still lost.** With rings of 256 KiB, two variants gave 420 to 479.
The prototype gives 755 to 822. Its hot process has one link and sorts nothing, while ours receives and sorts a quarter of all that comes to its node. We believe that this is the difference.

## What is left, in order

1. Lend with a core each, with lazy receipts, once capped links have been tried. Such a receipt needs a deadline, which the trial lacks.
2. Larger rings where a process has few. Three series now show up to 6%.
3. Take the checksum in the stage, and keep a burst's blocks contiguous: blocks of 60 KiB saved the kernel about 1 ns.
4. Blocks for one target each, which the far gateway receives straight into that target's ring. That ends the sort, and most of a hot process's forwarding.
