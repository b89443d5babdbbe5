# Which container call is the slowest?

`bench/containers/compare.py` times each call through C++ and Python, with 1,000 and with 6 million items a process, and checks the results.
Outside "The aims", figures are nanoseconds an item, for four processes on a shared Intel Xeon. Its load changed them by a factor of two, so small differences mean nothing.

## The gaps that it showed

Each cell has three runs, with the two builds in turn.

| | 5751bf25 | Mended |
|---|---|---|
| A mailbox that does nothing | 30, 11, 16 | 19, 12, 12 |
| Byte items of 64 bytes | 178, 150, 160 | 58, 30, 43 |
| Gathering lists of four, key by key | 304, 429, 313 | 318, 168, 193 |
| ... and taking them as vectors | 0 | 112, 76, 106 |
| ... or flat | | 34, 24, 32 |

**Byte items.** Only an item of one cell had a [fast path](208-small-byte-items.md), so there was a cliff at 27 bytes. Up to 16 cells are now written in place if the window has room,
and read at once if they lie together.

**A gather of lists was the slowest call, and still is.** The owner missed the cache and the TLB for each list's elements, and the asker allocated a vector for each answer.
Python then copied and freed those, for another 99 ns, which is now 28. Answers now lie in one piece of memory, and the owner fetches the elements of 512 lists together.
*A wrong guess:* prefetching 16 lists ahead, one at a time, left half of the owner's samples on the prefetch and the load. Misses of the TLB overlap only in a burst.
A program that takes vectors gains little, since it only pays for them later. What remains is a reply for each element, and the heap's small pages.

**Python** is within 1.0 to 1.6 of C++ on large inputs, in every call that sends. Its worst ratios are explained, and not mended:

| Call | C++ | Python | Why |
|---|---|---|---|
| A small array made, used and destroyed | 10 µs | 2.4 to 2.7 ms | It needs a new `Updates`, and so [new links](282-reusing-conveyors.md). A script should clear its container instead. |
| An empty `finish()` | 2 µs | 30 µs | It starts a thread, so that Ctrl-C gets through. With the conversions, a phase of 1,000 items takes 110 to 300 µs, against 15 to 90. |
| A walk of lists | 1.7 ns | 21 ns | Python copies the elements, and C++ reads only the lengths. |

## The aims

Six processes on an otherwise idle Zen 3 machine, three runs of each build in turn. The host delayed the older build's second run. The newer also has other changes to the data path.

| As a multiple of the mailbox's 9 or 10 ns, unless it says otherwise | Aim | 5751bf25 | 49bb2945 |
|---|---|---|---|
| Append to `Lists` | 9 | 4.3, 4.9, 3.7 | 4.3, 4.8, 4.8 |
| [Append to `KeyedLists`](283-a-lane-tells-how-far-to-grow.md) | 9 | 10.0, 9.1, 10.6 | 6.0, 7.3, 6.6 |
| Byte items of 16 bytes | 3 | 1.9, 2.3, 2.2 | 2.5, 2.3, 2.3 |
| ... of 64 bytes | | 12.3, 14.0, 10.3 | 4.2, 4.3, 3.9 |
| Gather from an array, key by key | 4 | 7.8, 3.7, 2.8 | 2.7, 3.7, 2.9 |
| ... from a hash map | | 6.6, 5.0, 5.1 | 4.9, 5.6, 5.3 |
| ... from lists, taken as vectors | | 37, 33, 25 | 27, 23, 20 |
| ... or flat | | | 28, 16, 15 |
| Fanning out, over the same with a large cap | 1.2 | 0.92, 0.86, 1.06 | 0.78, 0.89, 0.99 |
| A hop beside 15 idle arrays, over one beside none | 2 | 1.3, 1.1, 1.6 | 1.6, 1.8, 1.7 |
| A small container in a loop, in ms | 0.3 | 3.1, 7.1, 3.2 | 0.016, 0.015, 0.014 |
| Two processes of three threads, over six processes: an array | 2 | 2.7, 3.5, 3.2 | **3.5, 2.6, 3.2** |
| ... a hash map | 2 | 2.2, 3.4, 3.2 | **3.2, 2.8, 3.3** |

The rise of the hop beside idle arrays is not explained.

## Threads still miss

On the shared machine, one process of three threads, over three processes, in three runs: 1.3, 3.1 and 2.8 for a large array, of which the first had a disturbed divisor, and 2.2, 2.9 and 2.4 for a large map.
With phases of 100,000 items, which also pay for starting the threads, an array took 5.7, 7.0 and 5.0, and a map 2.1, 2.1 and 1.5 of the time for new keys. The aim is 2.

Nothing was built, since no small change reaches it. Applying is most of the work, and is [under the lock](230-thread-handles.md).
A second lock for applying leaves that share serial. Atomic updates would serve only arrays of numbers. A large map does most of its work in `finish()`, when the threads have gone,
so it needs threads of Relay's own and segments that split side by side.
