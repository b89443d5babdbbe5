# A restore inserts keys as if they were new

**The problem.** A restore of a hash map should take at most twice the time to send as much. In a profile, its loop was the largest part. Nearly every key is new,
so the usual insertion first searched the bucket in vain, and then probed it with branches that can't be predicted.

Milliseconds of processor time for 64 MB in one process, on a very busy machine. Each is the best of 12, and the ranges are over two to five runs.

| | `HashMap` | `KeyedLists` |
|---|---|---|
| Before | 112 to 121 | 79 to 95 |
| **One search without branches for the key or a free slot, the hash kept from the prefetch, and 32 entries of lead** | 83 to 94 | 69 to 82 |
| The same search in batches of 16, 64 or 256, which are all fetched first (8972f9d0) | 107 to 128 | 76 to 106 |

The second row's three changes were not timed apart. I had expected the batches to win, as they do for counting.

**With all 32 cores of a quiet Zen 3 at work, little of that is left.** This is `relay-updates-cost --part commits` at 8 x 4, three times in turn, as multiples of sending:

| | Before | Now |
|---|---|---|
| `HashMap`, empty as after a regroup | 2.16, 1.99, 1.80 | 1.82, 1.91, 1.88 |
| ... full | 1.97, 1.99, 2.03 | 2.04, 1.94, 2.02 |
| `KeyedLists`, empty | 1.48, 1.80, 1.74 | 2.11, 1.68, 1.91 |
| ... full | 2.78, 3.18, 2.83 | 3.12, 2.89, 3.02 |

At the median, the empty map went from 0.261 to 0.230 s, and the empty lists from 0.225 to 0.230.

**What is left.** Full lists are freed one by one before they are loaded, which is over a third of their time. A table's pages are zeroed twice, by the kernel and by their slots' constructors.
