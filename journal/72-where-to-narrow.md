# Packing at the gateway, or narrowing once at the sender?

## The problem

Half of a {k-mer, 1} update is the same in every update. A gateway packs that half away when it closes
a block (entry 12), which halves the bytes on the wire. But every pool and every sort still moves 17
bytes, and packing and unpacking are two more passes. Where processors are the limit it gains little,
and the aim is 1.6 times the rate of random items.

## The options

**Packing at the gateway** is what Relay does. It finds any constant bytes by itself, block by block,
and works for every item.

**Narrowing at the sender** was built in f17770e and removed in 440a1a6. A push compares the item's second
word with a constant, and writes only the first word and the tag. Every hop then runs as for 8-byte
items. The target widens 256 records at a time into a buffer of 4 KiB, so the inline pull is unchanged
and batches can still be lent.

The trial takes only 16-byte items. The whole job is told the constant beforehand, and **an item that
does not fit is an error**. So it measures the most that narrowing can gain: it pays for the comparison
and the widening, but not for finding the constant or for carrying exceptions.

## Measurements

Millions of verified updates a second, with emulated nodes on one machine of 32 cores. Other work
disturbed it: it was shared with builds, and other timed runs came between these. Each of three rounds ran
every way, up to several minutes apart. These are all the runs of these cases. A process pushed 1 million
items at 256 x 16, and 3 million at 16 x 16.

    RELAY_X_NARROW=1 relay run -n 4096 --emulate-nodes 256 relay-bench --values one --items 1000000

| Shape | Items | Way | Wire bytes an item | Runs | Median | Ratio |
|---|---|---|---|---|---|---|
| 256 x 16 | {k-mer, 1} | packed at the gateway | 9.06 | 518, 563, 506 | 518 | |
| | {k-mer, 1} | **narrowed at the sender** | 9.02 | 838, 889, 823 | 838 | **1.62** |
| | random | with the check | 17.03 | 516, 580, 521 | 521 | 1.01 |
| 16 x 16 | {k-mer, 1} | packed at the gateway | 9.03 | 807, 903, 764 | 807 | |
| | {k-mer, 1} | **narrowed at the sender** | 9.01 | 1,213, 1,187, 1,198 | 1,198 | **1.48** |
| | random | with the check | 17.01 | 779, 903, 856 | 856 | 1.06 |
| | random | without it (60af3a8) | 17.01 | 854, 813, 827 | 827 | 1.02 |

Narrowed items move 1.61 and 1.40 times as fast as random ones. Packed ones move no faster than random
ones here, although they put the same bytes on the wire as narrowed ones.

For random items the check is a branch on the width of a record, which always goes one way. The compiled
push has three more instructions: the comparison, the branch and a load. These runs show no cost, but
can't resolve less than about 10%. The build without the check was not run at 256 x 16.

## The choice

Narrowing wins clearly, and is worth building. The trial was removed because it is not yet a conveyor:
it can't carry every item. Until that is built, packing stays.

The guess in entry 12 was that the wire is where bytes cost. On shared processors they cost at every
pass. The likely reasons, which were not profiled: three sorts move 9 bytes and not 17, two passes go,
and each block and each grant holds 1.9 times the items. A packed block still takes a whole block of the
pool and a whole credit.

## What the real thing needs

- **Items that don't fit.** Real counts are not always 1. The simplest way is for the caller to declare
  the narrow form, for an epoch or by pushing 8-byte keys. To find it unasked, each block needs its own
  form and length, and a link must close a block early when the form changes, so that order holds. A
  gateway mixes 16 senders in a block, so one wide sender would widen it for all. An escape of three
  narrow records suits rare exceptions better, but the target must put them together for each sender.
- **Agreement.** Ends compare only item sizes. They must compare the constant too, or a mismatch would
  deliver wrong items silently.
- **Other items.** Any size, any constant bytes, and the inline push of the C interface. Packing does
  all that today, and could go only when narrowing does.
- **Pauses, shapes and P9** ask little. No state is shared and no wait is new, and nothing depends on the
  grid. The plan must count the target's 4 KiB.

## Limits of this result

All nodes shared one machine, with 8 or 128 processes a core. Where the link is the limit, neither way
can gain on the other. The phase at 256 x 16 is short: a process pushes 9 MB of narrow records, which is
about its memory, so a long phase may gain less. The phase at 16 x 16 is three times that. The trial
passed `--check-order` and `--spans` at 16 x 4, and was never run on real machines or under faults.
