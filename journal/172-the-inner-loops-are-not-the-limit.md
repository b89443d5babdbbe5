# Would a faster push, sort or stage speed the job up? Not on Zen 3

## The problem

A prototype whose window is one pointer sorted in 1.55 ns where Relay takes 2.9, on Zen 5, and ran 1 x 32 at 1.32 times Relay's rate there.
On Zen 3 it ran at 0.96 to 1.07.

These are ns an item, from single profiles on four cores of a busy Intel machine (model 207), which has no counters of cycles.

| | 1 x 4 | The prototype | 32 x 16, without lanes | The prototype, with tags |
|---|---|---|---|---|
| Make and push | 3.4 | 3.2 | 3.6 | 3.8 |
| Each sort | | | 3.2 | 3.0, with its checksum |
| Stages, and renewing windows | | | 2.6 | 1.4 |
| Pull and apply | 2.3 | 2.1 | 5.0 | 7.2 |

**The roofline.** Making and pushing an item is 30 instructions, 18 of them Relay's, and pulling and applying it is 14. But one thread that does only that, in the cache,
needs 3.7 ns for a push on Zen 3 and 3.5 for a sort. That is too long for the instructions. We take it that each look at a window waits until the last record's address is known.
At 1 x 32, 2.6 billion items a second are written to memory and read back: 83 GB/s.

## The loops alone

One thread on Zen 3, with 16 windows in the cache and no copy from them (`bench/trial/sort.cc` in a338dca4). This is one of six runs. In two others the first three pushes took 6.4 to 7.1, for a reason that we did not find.

| Make and push | ns | Sort | ns |
|---|---|---|---|
| As it is | 3.73 | As it is | 3.46 |
| No prefetch | 3.58 | No prefetch | 3.55 |
| One store for both words | 3.40 | A window of one pointer | 3.45 |
| A window of one pointer | 4.17 | Places for 2 records, then their copies | 2.64 |
| No tag and no table, as one hop allows | 2.94 | ... for 4 | 2.66 |
| ... and one pointer, as the prototype has | 2.96 | ... for 8 | 2.38 |

**So here the one pointer gains nothing.** What the prototype gains is the tag and the table, which the main job needs.

## In whole jobs

Millions of verified updates a second on 32 threads of Zen 3, as medians and ranges of six runs in turn. The host disturbed two of the six. Each row is one switch of a338dca4.

| | 16 x 16 | 8 x 4 | 1 x 32 |
|---|---|---|---|
| bba8e21 | 574 (564 to 603) | 856 (840 to 914) | 2,661 (2,386 to 2,700) |
| No switch | 672 (643 to 684) | 861 (682 to 899) | 2,576 (2,276 to 2,828) |
| Sort 4 at a time | 658 (623 to 703) | 861 (389 to 889) | |
| Sort 8 at a time | 657 (633 to 697) | | |
| Streaming stores of 32 bytes, not 16 | 664 (632 to 695) | 851 (628 to 875) | 2,554 (2,398 to 2,852) |
| Stages of 512 bytes | 660 (631 to 673) | | 2,638 (2,429 to 2,762) |
| ... of 2 KiB, so half the slow calls | 653 (618 to 692) | | 2,577 (2,529 to 2,699) |
| Read ahead into the second-level cache | 673 (636 to 688) | | 2,616 (2,511 to 2,837) |
| ... as non-temporal | 664 (639 to 685) | | 2,596 (2,521 to 2,697) |
| `pause` while held up | | 879 (795 to 911) | 2,548 (2,499 to 2,793) |
| Turns a quarter as long | | 892 (762 to 930) | |
| ... three times as long, or twice at 1 x 32 | | 820 (780 to 855) | 2,504 (2,356 to 2,771) |
| Rings of 384 KiB, not 128 | | 914 (858 to 934) | |

A second path in `push` for one hop, without tag or table (4f66d7ed), gave 2,773 against 2,729 at 1 x 32, in twelve runs each of another series. bba8e21 gave 2,582 there.

**None was kept.** Our wrong guess was that a third off the sort would show. Presumably a core's second thread already fills those waits, and the rest is waiting for memory.
Every machine that we were given was a Zen 3, so none of this says what Zen 5 would do.

**8 x 4 has not lost the 5%** that [152](152-the-whole-against-the-last-release.md) suspected, or has it back. Its hot case gave 464 against 432, and its empty epoch 195 us against 188 (166 to 286, against 170 to 318).
Hot runs of one binary fall into two groups, near 420 and near 500, so four runs can show a tenth either way.

## What is left, in order

1. Larger rings where a process has few: the best row at 8 x 4, by 6%.
2. Time a338dca4 and 4f66d7ed on Zen 5, and on cores with one thread each.
3. On a shared core the pull is the dearest loop, since the program's own table is cold in every turn. Only a larger pool for the last hop lengthens those turns.
