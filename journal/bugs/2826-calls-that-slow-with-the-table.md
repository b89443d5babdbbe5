# Bug 2826: calls that slowed as the table grew

**Found by** a model that tested the tables, for `update_here`, and the rest by [timing each call at two sizes](../2827-every-call-at-ten-times-its-size.md).

| How it showed | Cause | Fix |
|---|---|---|
| `size()`, and `update_here` with `placed_by()`, took 2 µs at 40 million keys | Both added up all segments | The table counts its keys, in one line of the cache for each stripe of threads |
| To erase `begin()` in a loop took quadratic time | Each search began at the first slot | It skips empty segments |
| So did `reserve()` in a loop | Each call went through all segments | It returns if an earlier one went as deep |
| A phase took the square of its containers | Each container's turn closed the gates of all | They stay closed from one operation to the next |
| A read between appends to packed lists took 25 µs | Each made 1,024 vectors, and asked the system for a random number | It sorts the few lists by lane, and keeps its number |
| `take_answers()` moved all answers for each `ask()` that had thrown | | One pass |

**Tests.** These are matters of time, which no test asserts. `HashTable.CountsItsKeysThroughGrowthErasuresAndCopies` holds the new count to the entries.

**Cost.** A table is 1 KiB larger, and a new key takes a few instructions more. An update of a key that is there takes none.
