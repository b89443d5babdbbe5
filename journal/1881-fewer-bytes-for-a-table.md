# A table of counts is committed in 6 bytes a key

## The problem

On 256 machines a commit was a third of a counting job's time, and the slowest machine's cost was its bytes. A count took 16. Parts of just under
4 MiB, as in that run, also got two full copies.

## The code

A section is 256 KiB of records. They are sorted by the hash that places their keys, which can be undone, and only the gaps are kept. That drops
the 14 bits of their order, and the bits that name the owner: 12 in a job of 4,096. Keys that are small numbers are sorted as they are. The rest of a
record is cut into words, and each group of 32 words keeps only the bits that any of them has. Arrays and lists use the same columns without the sort.

| Option, for a count among 4,096 processes | Bytes a key | |
|---|---|---|
| Plain | 16 | |
| Counts in columns, keys as they are | 8.8 | Calculated |
| And gaps of the table's own hash, which needs no sort | 6.8 for a million keys | Calculated. It can't drop the owner's bits |
| And gaps of the placing hash | 5.75 | Built |
| The least for 250,000 keys of 62 bits, with the benchmark's counts | 4.8 | Calculated |

Parity now starts at 2 MiB, since it no longer costs two more epochs. A commit then sends 1.17 times its size in place of 2.
