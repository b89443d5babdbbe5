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
