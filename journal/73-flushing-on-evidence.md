# A block leaves on evidence, not on a guess

## The problem

A part-filled block should wait if more items are coming, and leave at once if not. At 3a3a0eb a porter guessed. Two
KiB between two calls of `advance` marked a stream for 100 ms, a stream waited for a lull, and one refused push made all
links wait. Each guess was a cliff for some program: a batch of 128 requests took 60 times as long as one of 100.

## The rule

The porter rarely has to guess.

- **The first hop** has no more coming once its caller has closed, has called `flush()`, or has had a turn in which it
  neither pushed nor was refused. After a long run of pushes that turn must last 1 ns for each, up to 20 us, so that a
  loop that advances twice is not taken to be waiting.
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

[docs/performance.md](../docs/performance.md) has the cliffs, before and after.
