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

## What it gains and costs

In `relay-phase` on 16 nodes, a full commit sends 0.43 of its earlier bytes for counts, 0.42 for a struct and 0.48 for lists, and holds as much less
([1880](1880-a-commit-is-a-chain.md) has the table). On 256 machines the code alone would have given 0.36, and parity alone 0.58: together, 28 MB a node for 128.

Packing a count takes about 40 ns on a busy Intel core, of which the sort is 16. Over loopback that uses up what the fewer bytes save, and a full commit takes as long as before.
On a link of 160 Mbit/s, the ten bytes that are saved are 500 ns.

Sending in batches of 256 KiB in place of 2 MiB, so that packing overlaps with sending, changed nothing on capped links.

Not built, since together they would save about 6% of a commit's bytes: unary codes for the gaps (1 bit), and a mask for the counts that are 1 (2 bits).
Cutting shards by the placing hash would save 4 more bits, but a comparison would then visit the whole table at random.
