# Packing at the gateway, or narrowing once at the sender?

## The problem

Half of a {k-mer, 1} update is the same in every update. A gateway packs that half away when it closes
a block (entry 12), which halves the bytes on the wire. But every pool and every sort still moves 17
bytes, and packing and unpacking are two more passes. Where processors are the limit it gains little,
and the aim is 1.6 times the rate of random items.

Rates below are millions of verified updates a second, with emulated nodes on one machine of 32 cores.

## The most that narrowing can gain

A trial (f17770e, removed in 440a1a6) was told the constant, and took any other item for an error. It moved
838 (823 to 889) at 256 x 16, against 518 (506 to 563) packed at the gateway and 521 (516 to 580) for random
items. At 16 x 16 those were 1,198, 807 and 856. So the guess in entry 12, that the wire is where bytes cost,
was wrong: on shared processors they cost at every pass.

## How to carry the items that don't fit

| Option | Verdict |
|---|---|
| A bit in each tag | Not built. At 256 x 16 every hop uses all 256 tags, so each record would grow by a byte. |
| A form for each block, closed early when the form changes | Not built. One exception in 1,000 would leave blocks under a third full. |
| An escape in a stream that is always narrow | Not built alone. Random items would take 27 bytes. |
| **A form for each block, and an escape within narrow blocks** | Chosen. |

With both, either form carries any item. No block closes early and nothing is agreed between processes, so a
wrong choice of form can only cost time. Each hop undoes an escape and makes it afresh, so the target keeps no
state for a sender. A narrow block has two spare records, so an escape is never split.

Each porter chooses from the first item of each window, and from the escapes that it counts. It changes its mind
slowly, because windows of different forms side by side make the branch in `push` unpredictable.

## What it gains

b9a677a and acb181b in turn, five rounds on an idle machine. Medians, and the ranges of 5 to 20 runs.

    relay run -n 4096 --emulate-nodes 256 relay-bench --items 1000000 --values one

| Shape | Items | Packing alone | With narrowing |
|---|---|---|---|
| 256 x 16 | {k-mer, 1} | 417 (395 to 454) | **648** (517 to 664) |
| | random | 393 (369 to 426) | 388 (333 to 411) |
| 16 x 16 | {k-mer, 1} | 650 (586 to 725) | **950** (850 to 1,023) |
| | random | 606 (539 to 666) | 594 (549 to 666) |
| 8 x 4 | {k-mer, 1} | 962 (851 to 971) | **1,219** (1,146 to 1,250) |
| | random | 871 (671 to 919) | 847 (740 to 913) |
| 1 x 32 | random | 2,703 (2,077 to 2,892) | 2,693 (2,170 to 2,874) |
| 1 x 32 | an empty epoch, us | 16 (12 to 31) | 14 (12 to 25) |
| 8 x 4 | an empty epoch, us | 209 (159 to 351) | 238 (165 to 246) |
| 8 x 4 | a lone item over three hops, us | 270 (225 to 311) | 261 (254 to 319) |

At 256 x 16, {k-mer, 1} moved 1.55, 1.60, 1.65, 1.62 and 1.68 times as fast as random items in the five rounds.

The rest of this entry is from a faster machine that was shared with other work. This is `relay-mixes` at 16 x 16,
three runs each in turn, with 74cf853. Exceptions have random values.

| Mix | Packing alone | With narrowing | Wire bytes an item |
|---|---|---|---|
| All alike | 1,029 (989 to 1,053) | 1,397 (1,365 to 1,406) | 8.5 and 8.5 |
| 1 exception in 1,000 | 1,009 (945 to 1,020) | 1,351 (1,331 to 1,366) | 13.1 and 8.5 |
| 1 in 100 | 979 (951 to 1,006) | 1,297 (1,235 to 1,371) | 16.0 and 8.6 |
| 1 in 30 | 977 (944 to 1,050) | 1,238 (1,217 to 1,261) | 16.0 and 9.0 |
| 1 in 10 | 981 (963 to 1,081) | 952 (937 to 974) | 16.0 and 15.9 |
| 1 in 2 | 989 (987 to 1,034) | 966 (945 to 1,041) | 16.0 and 16.0 |
| Wholly random | 1,003 (985 to 1,006) | 992 (903 to 1,014) | 16.0 and 16.0 |
| A constant for each sender | 1,001 (1,000 to 1,116) | 1,067 (1,031 to 1,083) | 8.6 and 8.5 |
| A new constant every 20,000 items | 998 (950 to 1,060) | 1,001 (998 to 1,002) | 9.2 and 9.2 |
| ... every 500,000 | 1,007 (1,003 to 1,111) | 1,119 (1,092 to 1,158) | 8.6 and 8.5 |
| 20-bit keys, all alike | 1,120 (1,000 to 1,131) | 1,468 (1,467 to 1,567) | 3.8 and 3.8 |

In a throwaway program at that shape, `add(key, 1)` went from 846 to 955 on a hash map, and from 1,231 to 1,533 on
an array. With 32-bit counts it gained as much, since GCC and Clang both left the padding zero. Nothing promises that.

## What random items pay

Three costs were found, and removed.

- **A flag in the window** (b78d303) added a load and a branch to each push, and 1 x 32 fell from 4,184 to 3,773. Now
  a window has an end for each form, and a narrow one looks full to the wide path.
- **A header in every shared block** (until 4a7f9d0) cost a cache miss at each end, about 2.5% of the samples in a
  profile. Now a block's form is a bit in its queue, and only narrow blocks have a header.
- **A stage that returned the larger window through memory** (until 74cf853) doubled the time of renewing a window.

In profiles, the longer slow path still takes about 1%. The clock suggests a little more: in ten series of 7 to 15
pairs since 4a7f9d0, at 1 x 32, 8 x 4 and 16 x 16, the ratio of medians ran from 0.93 to 1.03, and was typically 0.97.
The ranges always overlapped, and the last four series also include changes to the gateway.

## Settings

- **Not for one hop on one node.** There narrow items moved 3,470 against 4,035 wide (b78d303).
- **Wide beyond one escape in 16.** With one in 4, the mix of 1 in 10 stays narrow, and moved 1,080 against 948. But
  if its exceptions are small counts, packing sends about 10 bytes an item where escapes send 10.8. A link that is the
  limit would lose by that, so the cautious value stays.
- **A buffer of 8 KiB for widening.** 2, 8 and 24 KiB gave 1,406, 1,436 and 1,445, which is within the noise.

## Does packing still earn its place?

Yes, where the link is the limit. This is 8 x 4 with the loopback shaped to 4 Gbit/s in all, three runs each.

| Mix | Packing alone | Narrowing alone | Both |
|---|---|---|---|
| All alike | 62 (60 to 62) | 60 (51 to 60) | 60 (55 to 61) |
| 1 exception in 1,000 | 39 (39 to 39) | 50 (50 to 51) | 57 (49 to 59) |
| A new constant every 20,000 items | 59 (59 to 60) | 33 (31 to 33) | 57 (57 to 57) |
| 20-bit keys, all alike | 142 (141 to 142) | 59 (58 to 61) | 139 (115 to 141) |
| Wholly random | 33 (30 to 33) | 33 (31 to 33) | 32 (30 to 32) |

Packing also serves every other item size, and it costs nothing where processors are the limit: 20-bit keys at
16 x 16 moved 1,500 with it and 1,414 without. So it stays, and treats a narrow block as one of 8-byte items.

## Limits

Only the second word of a 16-byte item is left out. Senders with different constants gain little beyond their first
hop. All nodes here shared one machine, and the phase at 256 x 16 is short: a process pushes about as much as its
pools hold.
