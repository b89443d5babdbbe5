# Prefetching: addresses first, and one line for each search

## The problem

With huge pages and a prefetch 32 items ahead, `HashMap` counted 393 million updates a second, and a plain
loop by hand 462 ([63](63-a-table-that-grows-in-steps.md) has the job). A profile put 36% of the applying
loop on the prefetch itself, and 44% on the probe's comparison. So the misses were hardly overlapping.

## Lending arrivals

To look ahead, a loop needs the items that come next. `pull_batch` lends what lies together in a buffer.
Records have a tag between them and are not aligned, so it can't be a `std::span<T>`: it is a view that
copies an item into registers. A gather must be able to stop at any question, when its reply has no room.
It looks ahead through `peek_batch` and pulls one at a time, which also spared us a way to put many back.

## The options

47ca2b0 has a program that tries 29 ways on a table of 256 MiB. These are nanoseconds an update, with 32
copies at once on a Zen 3 machine, in three runs. The last column is one run of four copies on a busy Zen 5.

| Search | Prefetches | Zen 3 | Zen 5 |
|---|---|---|---|
| From any slot | One an update, as its hash is made | 58.4, 60.8, 57.0 | 119 |
| | Addresses first; 64 at once with the next line, then 64 updates | 56.0, 59.4, 55.4 | 67 |
| | Addresses first; 8 at once, 16 ahead | 49.4, 50.7, 48.5 | 75 |
| ... four slots without branches | Addresses first; 16 at once with the next line, 16 ahead | 53.8, 56.3, 53.2 | 50 |
| From the start of a line | Addresses first; 16 at once, 16 ahead | 47.3, 49.6, 48.0 | 76 |
| ... and its four slots without branches | One an update, as its hash is made | 47.1, 48.8, 45.5 | 91 |
| | Addresses first; one an update, 32 ahead | 42.1, 43.4, 41.9 | 55 |
| | **Addresses first; 8 at once, 16 ahead** | 43.2, 44.3, 42.2 | 56 |
| | Addresses first; 64 at once, then 64 updates | 48.4, 50.4, 47.4 | 85 |

Three were built into the map. Million updates a second on Zen 3, each row on a machine of its own:

| | Commit | 3a3a0eb | Growing | After `reserve` | By hand |
|---|---|---|---|---|---|
| One an update | cbdde39 | 229, 225, 244 | 393, 397, 377 | 424, 437, 421 | 465, 462, 451 |
| 64 at once | 678e33d | 206, 224, 225 | 320, 328, 331 | 363, 340, 354 | 443, 461, 456 |
| **Lines, 8 at once** | d026d17 | 195, 214, 223 | 419, 424, 400 | 471, 461, 459 | 414, 435, 458 |
| ... with hashing inlined | 1e76ae6 | 197, 228, 220 | 415, 438, 405 | 445, 456, 444 | 433, 410, 403 |
| **... and the next line prefetched if the first is full** | c14431a | 197, 223, 240 | 422, 479, 468 | 501, 501, 494 | 452, 456, 431 |

In the last row's rounds, the commit before it gave 442, 431 and 439 while growing.

## The choice

Of the 29, the way in bold is within 3% of the best on Zen 3, and 14% on Zen 5. An address may be stale when its turn
comes, because a segment has split. That is harmless: a large table never frees a slot, and a key that has
moved is not found in its old place, so the full search runs. Parts under 2 MiB don't look ahead.

## A wrong guess

"64 at once" was chosen on the Zen 5 machine alone, where it took 22 ns against 55. Presumably a prefetch that
misses the TLB does not retire until the walk is done, so walks overlap only if prefetches stand close together.
On Zen 3 it lost 17%. There the second line cost more than it saved, and memory was presumably idle while updates were applied.

Sorting updates by segment would save misses too. It was not tried, since it gives up the order of updates.
