# One lane of the log tells how far a table of lists must grow

An append to `KeyedLists` took 11.5 times a send to an idle mailbox, against an aim of 9. The [log](145-lists-grow-once.md) may take twice the table, so it is small while that is.
Early lists grew in steps, and splits, which move vectors, had 12.6% of the samples.

A lane has 1/1024 of the keys by hash, however hot some are. So its distinct keys, counted in a bitmap, say how many the table will have at least. The lane's segment now splits that far
*before* it gets the lists. The log may grow to the size for which the table is heading, so most other lanes can go on waiting.

Nanoseconds of processor time for each of 5.6 million appends to 2 million keys, in one process on a shared Intel Xeon. Each cell is the median of seven runs in turn, with the worst in brackets.

| Before | Splitting first | ... and prefetching the lane's slots |
|---|---|---|
| 78 (84) | **60 (73)** | 64 (67) |

The prefetch gained nothing, for the second time, and was dropped. Splits fell to 5.6% of the samples, and the estimate costs 5%. The log's peak rose from 74 to 88 MiB, beside a table of 128.

Reserving the whole table at once was not built: that could hold the process up for seconds, and its segments would be cold when their lanes came.

What is left: finding the slots is 29%, and the allocator with its pages about a quarter.
