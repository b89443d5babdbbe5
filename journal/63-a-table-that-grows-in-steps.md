# A hash map grows by splitting one huge page at a time

## The problem

`HashMap` kept one vector on small pages, and doubled it at once. At 10 million keys that stops a process
for a sixth of a second, and everyone who sends to it or through it. It also needs the old table beside the new.

## The options

- **One table on huge pages, doubled at once.** This is cbdde39 with `-DSEGMENT_PAGES=4096`.
- **Segments of one huge page**, found through a directory, as in extendible hashing. A full segment
  splits in place and takes one new page. A lookup pays two more loads, which stay in the first-level cache.
- **A fixed number of shards that each double** was rejected on paper: with 256, none would fill a huge
  page until the table had 512 MiB.
- **Moving a few entries with each update** was too: it keeps both tables, and a lookup misses the cache in each.

The main job here is counting `{key, 1}` with 80 million updates and 10 million keys a process, on 32
processes of one AMD EPYC (Zen 3) machine. The runs were in turn, and their totals were checked. The other
columns are of one process that inserts 10 million keys, in its own CPU time on a busy machine (Zen 5).

| | Million updates a second | Longest 1,000 insertions, ms | Peak memory |
|---|---|---|---|
| 3a3a0eb | 229, 225, 244 | 154, 158, 174 | 388 MiB |
| One table, with prefetching | 348, 361, 320 | 411, 261, 455 | 388 MiB |
| **Segments**, with the same prefetching | 393, 397, 377 | 2.1, 2.6, 6.7 | 260 MiB |

## The choice

Segments win on all three. They fault in half as many pages, since none is thrown away.

Segments fill at the same pace, so with one limit all would split within a few thousand updates, and the
stall would be back. Their limits are spread from 5/8 to 3/4 of their slots, so a doubling is spread over a
fifth more keys. The price is that a table may start to double at a load of 0.63, where it used to wait for 0.75.

`reserve` splits ahead of time. Arrays need only the huge pages, and get them from the same allocator.

[64](64-prefetching.md) has what was gained after this.
