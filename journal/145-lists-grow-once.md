# Lists grow once, and a question is only counted

## The problem

An append took 29 times as long as a send to a mailbox that does nothing, and a gather key by key 8 times. An append misses the cache for the list, for its elements and for the allocator's records,
and a list of three elements is allocated three times. Each `ask` entered the thread guard, resized the answers, and touched their memory a small page at a time.

## Lists

| Option | Why not, or why |
|---|---|
| One array of all elements, with offsets | No allocations, but programs and commits know lists as `std::vector`, and each phase would copy all. Not built. |
| Vectors with an arena's allocator | Another type again. Not built. |
| A log and a counting sort of the whole, by hand | 0.32 to 0.38 s below, since the scatter still misses the cache. |
| **The [count's log](142-counts-wait-for-their-segment.md), with elements** | A lane's lists fit the cache. Its records are counted first, so each list is allocated once. A lane keeps its order, so nobody can tell. |

`CountingTable` became `BufferedTable`, and counting and appending are its two policies. The log may take twice the table, which is about 4 elements a list, and 8 at a lane's turn.

## What was measured

Seconds for 5.6 million items in each of three processes, on three cores of a shared Intel machine. Each cell is the median of five runs, with the worst in brackets.

| | 98c243c5 | With the log, and an `ask` that only counts | Later, with answers that grow fourfold |
|---|---|---|---|
| Mailbox | 0.047 (0.048) | 0.044 (0.047) | 0.040 (0.045) |
| Append to 2 million lists a process | 0.844 (0.905) | 0.216 (0.236) | 0.198 (0.226): **5.0** times the mailbox |
| Gather, key by key | 0.282 (0.311) | 0.183 (0.194) | 0.116 (0.122): **2.9** |
| Append to as many `KeyedLists` | 0.908 (0.935) | 0.577 (0.603) | 0.461 (0.533): 11.5 |
| Append to 250,000 lists | 0.409 (0.447) | 0.241 (0.316) | |
| Append to 50,000 lists, which have no log | 0.244 (0.259) | 0.245 (0.263) | |

On this machine the old code took 18 and 6 times the mailbox, not 29 and 8. The gains of 4.3 and 2.4 would make those about 7 and 3.3.
The peak of memory rose from 185 to 230 MB for lists, and from 131 to 141 for the gather.

Two trials gained nothing beyond the noise, and were dropped: prefetching all of a keyed lane's slots first, and a log that grows with the arrivals, also for small tables.

## What is left

- Of an append, about a third is the allocator and the first touch of its pages. Only another type of list would save that.
- `KeyedLists` spend 22% on finding their slots and 8% on splits, which move vectors. While the table is small so is its log, so early lists still grow in steps.
- No test refuses a list memory while its lane is applied.
