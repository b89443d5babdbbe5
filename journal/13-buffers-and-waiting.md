# Buffer sizes, hop counts, waiting and pinning

## The problem

The first whole version (`baseline`, d4a1f91) only matched a tuned `MPI_Alltoallv` on one node, was
behind it over TCP, and reached 58% of raw TCP on real machines.

Rates are millions of verified updates a second. Unless a row says otherwise they are medians of three
or four runs in turn on a 32-core AMD virtual machine. The sweeps used throwaway switches on one
binary; only the larger variants were committed.

Several conclusions here were later overturned: see [15-rings-and-memory.md](15-rings-and-memory.md) and
[18-packets-and-wake-ups.md](18-packets-and-wake-ups.md).

## Where the time went

A profile of 1 x 32 on an Intel machine was a surprise. Push and pull took 5.5 ns an item between them,
but the phase took 12.6. The rest was waiting: one virtual core pushed 2.7 times slower than the others,
and everyone fills their ring to it and stops. With 16 processes the same loop takes 7.3 ns. So the
slowest core sets the pace, and what helps is slack, not fewer instructions.

Wrong guesses on the way:

| Guess | Test | Result |
|---|---|---|
| The host disables speculative store bypass, which would serialise the push | A loop of dependent stores | 1.1 to 1.5 ns a turn: it doesn't |
| The reader needs a software prefetch | 512 and 1,024 bytes ahead | 1,749 and 1,638 against 1,921. Left out |
| Lines should be pushed to the shared cache after a block | `cldemote` (Intel) | 2,254 against 2,458. Left out |
| A process that pushes for long neglects its inbox | Refuse a push after 8 or 32 blocks (Intel, disturbed) | 2,473 and 1,523 against 2,878. Left out |

The write prefetch does matter: 1,368 without it, 1,921 at 256 bytes, 1,688 at 512. With few windows
each fills faster, so the distance now grows to 1,024 (3% to 4%, within the noise).

## Sizes

| 1 x 32, pinned | ring 64 KiB | 128 KiB | 240 KiB |
|---|---|---|---|
| | 2,079 | **2,171** | 2,116 |

The first guess was that rings should fit the second-level cache. They needn't: 16 KiB rings gave 1,738,
and did worst of all on a noisy host (476 against 1,022), where slack absorbs a stolen core.

| 16 x 16, two hops | |
|---|---|
| The first split: a socket of 8 frames, frames and rings of about 19 KiB | 312 |
| Frames of 32 KB, sockets of 100 KB, rings of 100 KB | 443 |

So a socket now holds three frames, not eight (aaa37bc). Frames stop at 56 KiB, which fits one packet on
loopback and on a network with 60,000-byte packets; 120 KB frames gave 786 against 840 at 8 x 4.

## Hops

| | 1 hop | 2 hops | 3 hops |
|---|---|---|---|
| 8 x 4, within 8 MiB | 679 | **840** | 675 |
| 8 x 4, one hop given 32 MiB | 876 | | |
| 16 x 16 | | 373 | **464** |
| 8 real machines x 16 | | **99** | 94 |

"Fewest hops that fit" was wrong. A sort costs about 3 ns an item, and short frames cost more. The plan
now takes another hop unless frames are full-sized (91e092e).

## When a part-filled buffer leaves

[03-flow-control.md](03-flow-control.md) has the rule, and [14-hot-targets.md](14-hot-targets.md) the
case of a jam. A stream's lull, first 10 ms, is now 0.5 ms for each process on the core: on a core of its
own, a process that has been idle that long has nothing better to do. That was reasoned, not measured.

## Waiting

| Variant | Case | With | Without |
|---|---|---|---|
| Yield before sleeping, once closed | Empty epoch, 256 processes | **479 us** | 1,453 us |
| Ring doorbells only at the end of `advance` | 16 x 16 | 352 | 345 |
| `SCHED_BATCH` | 16 x 16 | 362 | 345 |
| Yield twice before every sleep | 16 x 16 | 374 | 345 |
| No spinning at all | 1 x 32, hot | 338 | 609 |

Only the first was clear of the noise, and it was kept. The last shows that it is the waker who pays for
a sleep, so a process with its own core now spins for 2 ms. It yields as it spins: without that, two
spinners on one core made an empty epoch take up to 1.2 ms.

A caller that stays away for 10 us between two calls is taken to have work of its own, and its naps start afresh. But the
turn after a nap has cold caches, so an empty loop often passed for busy. One run of the tests caught an idle process at 5% of
a core. That turn is now allowed 200 us more (ea7d115). In 320 windows of 2 s each way, the worst use fell from
70 ms to 20.

On real machines whose default congestion control is BBR, Reno gave 75 against 60 (two runs each). Data
links now leave BBR, and any other default alone.

## Pinning

| Idle machine | Pinned | Not |
|---|---|---|
| 1 x 32 | 2,116 | 2,030 |
| 1 x 32, hot | 770 | 719 |
| 8 x 4 | 840 | 771 |
| Empty epoch, 32 processes | 11 us | 36 us |
| 16 x 16, eight processes a core | 478 | 468 |

Beside other work, pinning lost: 679 against 925 at 8 x 4 on three hops. So `relay run` pins only a job
that has exactly one process for each core it may use, and `--no-pin` turns that off.
