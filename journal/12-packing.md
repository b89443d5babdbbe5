# Packing frames

## The problem

Between nodes, bytes are the limit. A {62-bit k-mer, count 1} update with its tag is 17 bytes, and
8 of them are the same in every update. The aim: 1.6x on real machines with such items, under 3% lost
on random ones, and no more memory, since 1,000 x 16 only just fits 8 MiB.

## Four ways

One 64 KiB frame of 17-byte records with a 4-bit tag, in cache, median of 101. Each cell is bytes a
record, then nanoseconds a record to pack + to unpack. The three others were built outside the repo.

| | {k-mer, 1} | {20-bit index, 1} | random |
|---|---|---|---|
| **Constant byte columns, SSSE3** | 9.00, 1.9 + 1.3 | 4.01, 1.8 + 1.1 | 17.00, 0.03 + 0 |
| Constant bits, PEXT and PDEP | 8.26, 5.3 + 1.8 | 3.01, 5.6 + 1.9 | 16.51, 5.5 + 1.8 |
| LZ4 1.9.4 | 10.98, 18.3 + 3.0 | 6.09, 15.9 + 3.5 | 17.07, 1.4 + 0.5 |
| zstd 1.5.4, level 1 | 9.13, 46.7 + 7.5 | 3.55, 31.0 + 12.2 | 17.00, 20.0 + 0.4 |

Byte columns won. Bits save 8% more of a k-mer frame for more than twice the time (in a plain,
untuned version), and would shave the main job's tag, so the headline would be a packed rate. LZ4 is
larger and slower; zstd is far slower.

The guess was 1 ns an item. It is 3 for both ends together, with the scan for constant columns and
one move of the payload. In 4 KiB frames it is 2.6 + 1.9, and 0.4 on random items. Without SSSE3 a
shuffle takes 16.5 ns a record at each end, so on other processors packing pays only on a slow
network. A NEON version is the obvious next step.

## When to pack

Eight records spread over the frame are compared first, which turns random frames down. Then all
are, and the frame is packed if that saves an eighth. Records over 256 bytes are never packed, which
keeps the constant columns inside the link's object.

8 x 4 on one machine, packing on / off, runs in turn:

| Network | Items | Wire bytes an item | Pairs | Median ratio (range) |
|---|---|---|---|---|
| loopback shaped to 4 Gbit/s in all | `--values one` | 9.01 / 17.01 | 5 | 1.92 (1.87 to 1.94) |
| the same | random | 17.01 / 17.01 | 5 | 1.00 (0.99 to 1.01) |
| plain loopback | `--values one` | 9.01 / 17.01 | 7, 9, 21 | 1.05, 1.04, 0.97 (0.78 to 1.42 in the first two) |
| the same | random | 17.01 / 17.01 | 7, 9, 21 | 1.05, 0.89, 0.97 (0.78 to 1.14 in the first two) |
| the same | 3, 4 or 6 constant bytes | 14.01, 13.01, 11.01 | 7 each | 1.04, 0.98, 0.92 (0.74 to 1.33) |

The machine was busy, and the plain loopback rows show only that packing is about even there. The
guess that saved bytes would pay even on loopback was not borne out, and these runs can't place the
threshold more finely than "an eighth does no visible harm". Nor can they resolve 3%: that claim
rests on the shaped rows and on 0.03 ns a random record.

On 8 real two-core machines of 16 processes, five runs in turn, millions of updates a second:

| Items | Packing on | Off | Ratio in each round |
|---|---|---|---|
| `--values one` | 130 (114 to 142) | 100 (88 to 111) | 1.29 (1.17 to 1.36) |
| random | 96 (95 to 120) | 100 (94 to 113) | 1.01 (0.95 to 1.06) |

That misses the aim of 1.6. Those machines' network runs on their own two cores, which it shares with
making, sorting and applying the items, so halving the bytes does not halve the time.

## Is the headline packed?

No. The key's top bits choose the target, so a link's keys can share their top byte, but one column
of 16 or 17 is under an eighth. With packing on and off, `wire_bytes` agreed within 0.1% for 16-byte
items at 8 x 4 (uniform, zipf, hot-keys), 16 x 16 (uniform, hot) and 256 x 1. A cluster test guards it
on a small job. Two side cases do differ: `--combine`, whose values hold a count (18% fewer bytes),
and 8-byte items at 256 x 1 (0.4%). `--values one` takes its target from a hash of the k-mer, so that
the route does not flatter it.

## No extra memory

The sender packs in place: its records start 52 bytes into slack that the buffer already had, and the
output trails the input. The receiver moves what is waiting to the back of its buffer and unpacks into
the front. If it has read ahead into later frames, the records don't all fit, and it unpacks a part
at a time. A second buffer would have been simpler, at a frame's memory for each link.

The checksum covers the bytes as sent. The count, the bits and the length must then agree before a
record is made.

## What it broke

A socket buffer now holds several times as many small-valued items, and a reader can keep up with a
writer. `Deadlock.NoneWithEveryDefaultBufferFull` began to hang now and then. A backtrace showed a
process still in the test's own "push until refused" loop after the others had begun to pull, with
45 MB sent on one link. That loop now also ends once everyone has seen the standstill.
