# One path sorts arrivals and applies them in the cache, for any operation

## The problem, and the roofline

Only additions of 1 and appends waited in [the log](142-counts-wait-for-their-segment.md). Any other update of a large hash map missed the cache, and a struct took 30 ns in the table alone.

One core of the Intel machine below reads a line from memory in 5.7 ns, however many are asked for. With a log of half the table, a count moves 0.38 lines and a struct of 32 bytes 0.75, which is 2.1 and 4.3 ns.
So instructions are the limit: about 19 to log an update and 25 to apply it, at two or three a cycle where the core's other thread is busy.

## The design

- A record is a key and an argument, or a bare key if an integer gets 1. `ArrivalApplier` decides what waits, `BufferedTable` holds it, and `BulkApply` or `BulkAppend` applies a lane.
- For keys of one word, compiled code hashes a block with vectors, and finds or inserts each key near its home without a branch. The few that are left are searched one by one, and then the operation runs on all in order.
  So the vector code knows no operation, and none of it is in a header. An addition of 1 is done in the search itself.
- While one segment is worked on, the next is fetched in order.
- A key's updates share a lane, so they keep their order. With Relay's own operations nobody can tell the rest. The program's waits only with `may_reorder_keys`.
  It may then run inside a read, where it is held to an operation's rules, and fails the phase if it throws.

Entries of 8 bytes were faster in a prototype, but have no value for `find()` to point to. They were not built.

## What was measured

The whole: 16 processes on 16 emulated nodes of a quiet 32-core AMD EPYC machine with AVX2 and 512 KiB of cache a core. Each makes 80 million updates of 5 million keys. Three runs in turn, all verified.

| Nanoseconds an update | 08f545a7 | 010aa376 | Gain | Floor |
|---|---|---|---|---|
| No table | 21.7, 24.8, 25.5 | 25.7, 23.8, 24.0 | | |
| Counts | 39.6, 40.3, 38.7 | 41.8, 41.6, 37.3 | **None** | 1.3 |
| A struct | 60.9, 61.1, 60.1 | 49.2, 55.5, 48.8 | **1.24**, for 134 MB more | 1.4 |

**Both floors were missed.** Two later pairs of counts took 42.7 and 43.1 ns before, and 43.3 and 40.3 after. The table is only a quarter of a count there, so its gain of 3.7 ns could give 1.1 at most, and the series does not show even that.
Both commits differ in the sender's side too, and that was not timed apart.

The table alone, in CPU nanoseconds an update. The AMD figures are the median of 16 processes at once, and the Intel ones single runs on a busy machine.

| | Count, AMD | Struct, AMD | Count, Intel | Struct, Intel |
|---|---|---|---|---|
| 08f545a7 | 13.8 | 27.4 | 18.4 | 28.5 |
| **Now** | **10.1** | **15.3** | **12.3**; with AVX2, 14.2 | **18.8** |
| ... without the vector search | 13.3 | 17.0 | | |
| ... without the vector hash | 11.1 | | | |
| ... not fetching the next segment | 11.2 | 17.4 | | |
| ... fetching each segment at once instead | 11.5 | 17.2 | | |
| ... with AVX2, always inserting in the first pass | 11.7 | 16.6 | 15.2 | 22.0 |
| ... not prefetching in the log | 11.0 | 18.5 | | |
| ... with a log of the whole table; of a quarter | 10.2; 12.6 | 18.5 | | |
| With 20 million keys, before and now | | | 25.1, 20.6 | 57.4, 36.4 |
| With 49 million keys, before and now | | | 46.6, 40.7 | |

On 40 million updates, with the sender's work, in CPU seconds: amounts other than 1 on 4 million keys took 1.39 for 1.89, minima 1.42 for 1.64, and a set 1.17 for 1.64. Tables of 5,000 and 300,000 keys stayed within 4%.

## What failed

- **Staging records in lines that bypass the cache:** logging took 5.2 to 7.0 ns for 5.1.
- **Other numbers of lanes.** With 256, logging gained 1 ns and applying lost it. With 4,096 it lost 1.8 ns.
- **No log, and prefetches further ahead into the second cache:** 28 ns for 30 on a struct.
- **Searching longer keys by their first word** gained nothing. It is in the commit "Search lanes of several segments with vectors".
- **Letting the compiler make the vectors.** It built four keys through the stack, which took 16 ns for 5.6. Its products of 64 bits waited for their registers' last values, 1.6 ns for 0.9. Its own vector types took 3.0.
- **A wrong guess:** that loads wait for the addresses of earlier stores here. A small test showed no such wait.

## What is left, in order

1. The sender and the conveyor have three quarters of a count. Time them apart before tuning the table further.
2. Logging is the table's largest part, at 4.7 ns. Runs of bare keys arrive between nodes, and could be hashed with vectors there too.
3. Where most keys are new, splits and fresh pages take 20 of the 41 ns.
4. Keys of other sizes than 8 bytes wait, but have no vector search. Arrays of plain values don't wait.
5. A process whose conveyor has closed applies late arrivals at once, at twice the cost.
