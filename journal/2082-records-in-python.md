# How does Python get records, if types are compiled?

## The problem

Python's containers held six kinds of numbers under integer keys. A user who wanted a count with extensions, a set of edge bits, a list of places or a barcode as the key was refused.
A container's key and value are template arguments, and each pair takes seconds to compile.

## The decision

Keys and values are padded with zeros to one of a few widths, and an operation for each field is worked out when the container is made.
Sums of integers, ors and assignments become four masks, which work on whole words without a branch. A double that fills a word has an inline case. Any other field costs a call.
A commit records the dtype in the grammar of C++'s types, with its padding, so the reader of results needs no second one.

| Option | Verdict |
|---|---|
| Compile each dtype when it is first used | Exact sizes, but every host would need a compiler |
| A table whose sizes are known only at run time | A second copy of the table, the log, the runs and the shards |
| One container for each field | Each would send and hash the key again, and a list's elements could come apart |
| Every width for every key | 30 more containers to compile |
| **Fourteen arrays and maps, and five kinds of lists** | Chosen. Lists of up to 8 bytes reuse the containers that were there |

The wider containers are not `Erasable`. Its flag would make an update of 40 bytes 48, which no longer waits in a table's buffer.

## What was measured

`bench/python/records.py` against `records.cpp`, on three emulated nodes with a core each. The figures are Python's rate as a share of C++'s, from the medians of three runs in turn.
The machine was busy, and single runs with the large tables differed by up to a half. An earlier round with the small ones, on a busier machine, had 0.64 to 0.75, and 0.58 for keys padded to 32.

| | 10,000 keys | 4 million keys |
|---|---|---|
| Nine counts of 16 bits | 0.77 | 0.89 |
| A count, and a sum, minimum and maximum of doubles | 0.69 | 0.77 |
| Or of 8 bits; of 64 | 0.82; 0.84 | 0.75; 0.77 |
| Lists of 6 bytes; of 16 | 0.79; 1.00 | 0.83; 1.09 |
| Counts by keys of 20 bytes | 0.84 | 0.90, when they were still padded to 32 |

A first form copied padded rows to a buffer, had no width of 24, and called a function for each double. It had 0.55 to 0.65 for the nine counts.
Python's module is a shared library, so each update also pays about 2 ns for the thread guard's variable.

The two new files take about as long to compile as three quarters of the three old ones, most of it for the lists. They compile beside those, so with five cores the build is hardly longer.
