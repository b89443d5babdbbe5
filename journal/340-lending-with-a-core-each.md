# Lending pays with a core each too, and four rings need no stage

## The problem

With a core each, 8 x 4 ran at the rate of bba8e21, and with a hot target below it. [251](251-where-8-by-4-spends-its-time.md) put most of the gap to the prototype in the kernel.
**The floor of 1.5 is still missed.**

Rates are millions of verified updates a second, in turn, with emulated nodes on 32 threads of Zen 3. They were taken with trial switches on the same code.
Each series had a machine of its own, and single runs differ by a tenth, so a few percent mean nothing.

| Series 3 | bba8e21 | Before | Now | Ratio of medians |
|---|---|---|---|---|
| 8 x 4 | 659, 688, 587, 607 | 682, 643, 736, 648 | 671, 722, 770, 689 | 1.11 |
| ... hot | 364, 343, 357 | 379, 351, 332 | 379, 403, 381 | 1.07 |
| ... zipf | 372, 379, 358 | 328, 366, 345 | 409, 397, 384 | 1.07 |
| ... at 1 Gbit/s, with queues of 1 MiB | 62.4, 62.1 | 63.0, 62.7 | 62.6, 61.6 | 1.00 |
| ... with 128 KiB | 49.9, 48.3 | 48.6, 46.5 | 45.3, 45.7 | 0.93 |
| ... the same in longer runs, series 4 | 50.1, 49.4, 53.2, 55.0 | 48.4, 55.3, 49.6, 53.0 | 52.3, 51.9, 52.5, 54.4 | 1.01 |

## The design

- A gateway with a core of its own [lends](161-lending.md) bursts of three blocks or more, if it has lanes or at most 12 links.
- A block that it fills itself is encoded and summed in the cache. It is then copied past the cache into a free block, which is the one that is lent, and the original is filled again.
  That needs no more memory, and no checksum in the stage.
- A receipt waits up to 1 ms for a frame, while its link has promised more.
- The pool and the inbox are one mapping, so that the pool lies on a huge page with no padding.
- With a core each, a hop of four links has no stage. We take it that a hot target then finds its items in a cache.

## What each change gains

| Series | Change | Without | With |
|---|---|---|---|
| 1 | Lending blocks as they were filled, on small pages | 873, 851, 936 | 873, 852, 857 |
| 3 | Lending as above | 682, 643, 736, 648 | 660, 786, 746, 732 |
| 2 | ... with lanes forced on 8 x 4 | 776, 802, 767 | 900, 899, 909 |
| 2 | ... at 2 x 16 | 1,240, 1,258, 1,207 | 1,266, 1,315, 1,306 |
| 2 | ... at 32 x 1, where it is therefore off | 874, 821, 859 | 834, 865, 844 |
| 2 | ... hot; bba8e21 gave 406 to 448 | 373, 372, 365, 365 | 386, 377, 384, 373 |
| 2 | No stage, hot | 386, 377, 384, 373 | 464, 431, 523, 431 |
| 3 | No stage, with no hot target | 660, 786, 746, 732 | 671, 722, 770, 689 |
| 2 | A cap of 256 KiB on rings, hot and staged; not kept | 386, 377, 384, 373 | 392, 407, 401, 388 |
| 2 | ... with no stage | 464, 431, 523, 431 | 447, 448, 442, 438 |

**Our wrong guess** was that small rings caused the hot case's loss. It was the stage.

The runs that took out the cold copy and the lazy receipt one at a time were spoiled by a busy host, so their own gains are not known.
In series 1, on huge pages, lending gave 865 to 927, and 1,024 to 1,085 with a stage and no checksums at all.

## Traps

- Each conveyor that lends has a pipe, and a user has about a thousand of the usual size on a host. Later ones are tiny, which is slow but safe.
- No real network card has seen this.
