# Pools and credit, instead of a buffer for each link

## The problem

At 3a3a0eb, 256 nodes of 16 ran at less than half the rate of 16 nodes of 16 on the same machine. Each of a gateway's
16 links reserved its worst case in the kernel, so 58% of the 8 MiB stood nearly empty, and items left in frames of
51 KiB. A prototype that pooled the memory and had receivers grant it was 1.7 to 1.8 times as fast.

Rates are millions of verified updates a second at 256 x 16, a million items a process, on one virtual machine of
32 AMD cores. **It was doing other work throughout**, and runs of one binary differed by up to 12%. So smaller
differences below mean nothing, and only runs in one row or table were made in turn.

## One connection or two

The prototype left granted bytes in the kernel until it could sort them. A grant could then wait behind unread
items, so each direction needed a connection of its own.

We chose the other way, which is Flink's: the receiver has a free block for every credit, and always empties its
sockets. That costs 0.55 MiB at 256 x 16. For it, there is one connection and one class of link, which the
endgame's tree uses too; requests and credit ride in the frames' headers; and TCP's window never closes. The
window margin, the limits on packet sizes and the excuses for unanswered retries ([18](18-packets-and-wake-ups.md),
[24](24-the-end-of-the-window.md)) are all deleted. After a pause of five minutes in a jam at an MTU of 1,500, the job
ended 0.13 s after waking. The two-connection form was not built in Relay; the prototype stands for it.

A paused receiver's kernel must have room for its grants. `SO_RCVBUF` is capped at 208 KiB on many hosts, but Linux
also grows a buffer to hold its low-water mark, and leaves it so. Setting that once is enough.

## Bursts alone gained little

These are on 20 of the cores, one run each.

| Step | Rate |
|---|---|
| 3a3a0eb | 236 |
| The prototype | 402 to 435 |
| The gateway's pool and credit, with the rings as they were | 266 |
| ... fewer questions between control threads, and no congestion window | 281 |
| ... pools instead of rings within a node, and watches that share their wake-ups | 335 |
| ... a block is packed and summed as it is closed, while it is in the cache | 347 |
| ... huge pages, longer naps, and [the word that more is coming](73-flushing-on-evidence.md) | 392 |

We had expected the first step to bring nearly all. The profile showed two other costs.

**The control thread took 18% of the machine.** Every 1.25 s it asked a dozen neighbours whether they were running, and
it woke once a second for each watch. It now asks rarely while its own items move, and takes all the answers that have
come whenever it is awake. That left 4 to 5%.

**A turn costs over 100 us before it moves an item**, since every page that it touches is cold. A target pulled 120 KiB
a turn, although its 16 rings held 1 MiB: the first ring to fill woke it, and bursts fill rings unevenly. So the
rings went the way of the sockets. A reader has one pool for all its writers, and is woken when that is nearly full.
Its turns with something to pull fell from 140 to between 30 and 50. Nothing is locked, so a writer that is stopped at any
point keeps one block and jams nobody.

Sharing has a price where every process has a core: two more cache misses a block, in lines that all the writers want. At
1 x 32 that gave 2,551, 2,226 and 2,321 against 2,581, 2,432 and 2,586, and with a hot target 803 to 823 against 818 to 1,129
(1722abc). Such a reader is never asleep, so it now deals its blocks out for good, and those rates are level again.

## Few links want the opposite

With long bursts everywhere, smaller jobs became slower. These are from a machine that ran nothing else, and whose
memory was slower (823f9cf, three rounds in turn).

| Shape | 3a3a0eb | Long bursts |
|---|---|---|
| 8 x 4 | 749, 752, 696 | 589, 597, 579 |
| 16 x 16 | 426, 457, 409 | 386, 398, 386 |
| 64 x 16 | 380, 390, 357 | 327, 318, 319 |

The old frames had stayed in the cache from the sort to the kernel's copy, and bursts go through memory. Where a
gateway has so few links that each can have standing credit for several packets, it now sends 48 KiB at a time, from
within the sort, and the receiver passes each frame on before it reads the next.

| Shape, on the busy machine | 3a3a0eb | Bursts of 48 KiB | 64 KiB | Long |
|---|---|---|---|---|
| 16 x 16 | 849, 793 | 1,030 | 932 | 902 |
| 64 x 16 | 695, 726 | 786 | 757 | 715 |

## What made no difference that we could measure

| Guess | Rate | Without |
|---|---|---|
| Fill the gateway's pool past the cache, and sum blocks as they leave (the commit that 7136b8c reverts) | 542, 576 | 584, 594 |
| Half as much again for credit, and chains released earlier, so that two bursts overlap | 577 | 542 |
| Huge pages for the shared pools, on all 32 cores | 584, 594 | 586 |
| Smaller shared pools and a larger one for the gateway | 233, 245, 271 | 254, 261, 262 |

Huge pages had seemed worth a tenth on 20 cores (383 against 331 to 355), and stay. More memory does help: 667 in 12 MiB,
against 542 in 8.

## What failed on the way

- The first large run hung. A sender looked at acknowledgements only when its window was full. So a link whose count
  was merely out of date was taken for stalled, and never looked at again.
- A link that was read slowly counted as making progress, and kept its turn in the queue for grants. A test on a
  virtual clock found that.
- At 256 x 16 an item of 64 KiB no longer fits 8 MiB, since each link's one standing block is counted in both kernels.

## What is left

A process is still woken about 150 times for its million items, mostly for a request, a grant or a burst. The
prototype is woken as often, and is 15% faster still. It has no control thread and no keepalives, and touches far
fewer pages in a turn. [The results](../bench/results/compare/README.md) have the current figures.
