# A block leaves on evidence, not on a guess

## The problem

A part-filled block should wait if more items are coming, and leave at once if not. At 3a3a0eb a porter guessed. Two
KiB between two calls of `advance` marked a stream for 100 ms, a stream waited for a lull, and one refused push made all
links wait. Each guess was a cliff for some program: a batch of 128 requests took 60 times as long as one of 100.

## The rule

The porter rarely has to guess.

- **The first hop** has no more coming once its caller has closed, has called `flush()`, or has had a turn in which it
  neither pushed nor was refused. After a long run of pushes that turn must last 1 ns for each, up to 20 us, so that a
  loop that advances twice is not taken to be waiting. [Two more things](#what-the-rule-made-slower) extend it,
  and [on a shared core](#a-longer-lull-on-a-shared-core) it is longer.
- **Each link says whether its sender has more.** Before, only a block could carry that word, so a sender that was
  refused and then closed never took it back. Now it travels alone if it must.
- **A later hop** waits only while a link before it has more.

One timer is left, for P8. A window waits 0.4 ms for each window that is waiting in its porter. So early blocks take a
fixed share of the time, and an item that waits alone beside a jam is soon gone. On a shared core that is 4 ms for each
process, because a wake-up there costs a hundred times as much.

We also thought of a wait in proportion to the bytes held, which tells streams from conversations without a threshold.
It was not built: it sends the slowest links most often, and those are the ones that gain least from a packet.

## Evidence must arrive early

With that rule alone, a hot target at 256 x 16 was only 2.4 times as fast as before. The links that were not hot carried
four blocks each, all at the very end. Each receiver had heard nothing of them, so it flushed every one on at once, and
a target was woken 90 times for a few hundred items. Rates are millions a second, from runs in turn on a busy machine.

| | Without | With |
|---|---|---|
| A gateway says that it has more as soon as it holds a full block back (20 cores) | 145, 146 | 206, 206 |
| Of the streams that end in one shared pool, only the last wakes the reader (32 cores) | 299, 267 | 342, 314 |

The second applies only on a shared core, and never to a lone item. If another stream does not end, the timer does it.

## Naps

`advance` napped for 100 ms while items lay unpulled, although such a caller is plainly waiting for something that Relay
can't see. Those naps now last a quarter of the wait so far. The other way round, a process that is held up on a shared
core now naps as long as it may: 4,096 processes that woke ten times a second for nothing used several cores.

## What the rule made slower

We swept requests with replies from 1 to 100,000 a batch, in steps of 15 to 30%, with and without `flush()`. No step
was over 1.5 times what the size explains. These are microseconds a round without `flush()`, near each size, before
the mends below.

| Batch | 1 | 128 | 1,000 | 10,000 | 100,000 |
|---|---|---|---|---|---|
| 1 x 2 | 2.3 | 6.0 | 29 | 165 | 1,400 |
| 4 x 4 | 88 | 440 | 380 | 500 | 3,000 |
| 16 x 16 | 2,200 | 11,500 | 9,900 | 23,000 | 78,000 |

Three small programs had become slower than at 3a3a0eb. Times are milliseconds, from runs in turn on a busy machine.

| | 3a3a0eb | The rule alone | Mended |
|---|---|---|---|
| 300 pushes, then four advances, 4 x 4 | 22, 23, 24 | 148, 170, 205 | 13, 17, 64 |
| The same with 1,000 pushes | 43, 54, 81 | 183, 203, 241 | 76, 79, 101 |
| Walks of 20 steps through a mailbox, 16 x 16, median and range of 12 | 88 (51 to 120) | 144 (124 to 169) | 74 (51 to 121) |
| Two arrays in turn, one with a hot target, 16 x 16, two sets of runs | 40, 49; 67, 73 | 55, 63; 89, 92 | 44; 84 |
| Two arrays, one updated 64 times less often, the same | 107, 109; 144, 160 | 135, 139; 153, 170 | 112; 148 |

- **A turn with sockets outlasts the lull**, so every slice was flushed. A stream now also outlasts one empty turn for
  each 32 items, up to eight. A batch without `flush()` pays for those turns, by up to about 1.4 times. On a shared core
  an empty turn gives the core away, and the walks took six times as long, so there none is added.
- **In a cascade everyone is closed, and the links soon say that they have no more.** So each process took the end to be
  near, and spun for 1 ms on a core that others needed. The end is now not near until deliveries have stopped for two
  waves. Never spinning gave 54 ms, but the spin is there for short phases, and we did not measure what they would lose.
- **While an update waited for room, the other containers saw empty turns.** One that was streaming when the wait began
  now stays so, and the timer still bounds it. The gain is small, and at 4 x 4 it is lost in the noise. A loop over
  `try_update` or over two bare conveyors does not get it.

A gather, a breadth-first cascade and a loop that computes for 1 ms between pushes showed no cliff.

## A longer lull on a shared core

At 1 x 128, 20,000 walks of 20 steps from each process still took a fifth longer than at 3a3a0eb. A profile over time showed
no idle cores, but a longer tail of polling and wake-ups: each handler's output left at once, in small pieces.
Median milliseconds, in three series of 20, 25 and 25 runs in turn. Single runs took from 65 to 181.

| | First series | Second | Third |
|---|---|---|---|
| 3a3a0eb | 86 | 95 | 85 |
| A lull of 1 ns an item | 103 | 114 | 110 |
| ... with packing, and so narrowing, off | 86 | 93 | 98 |
| ... narrowing only on samples from streams | | | 117 |
| **A lull of 15 or 16 ns an item** | 87 | 95 | 86 |

So narrowing has a part in it: a walk's count of steps looks constant at first, and then is not. We did not find a
better guess for that. The lull is now 4 ns an item for each process on the core, about a tenth of what those items took.
At 200 ns the walks took four times as long. With 5,000 walks, at 1 x 128 and at 16 x 16, the longer lull cost 8%, which is
within the noise, and both stayed faster than 3a3a0eb. Waking the reader for every stream's end, and never spinning, both lost.

A lone stream of `Array::add` at 8 x 4 had once seemed slower too. It is not: 1,287 to 1,457 million a second in
seven runs, against 1,291 to 1,500. A second sweep of requests, just before this change, again found no step. The worst was
1.24 times what the size explains, at 4 x 4 from 15,000 to 19,500.

[The results](../bench/results/compare/README.md) have the cliffs, before and after.
