# A waiting target merges more than counters

[Entry 284](284-sums-for-a-waiting-target.md) ended the crawl of bug 169 for integer counters. Graph programs use `Min`, `Assign` and sets as much, and those still crawled.

The table of sums is now a table of merged updates, and each container gives it a function that merges two. Merging must be invisible, and may run no code of the program's.

| Updates | Merged by | Trap |
|---|---|---|
| `Min` and `Max` of numbers | The operation | Zero is no neutral start, so a key's first update is kept as it is. If that is a NaN, it would hide all later ones. |
| `Assign`, up to 8 bytes | Keeping the later | |
| A set's insertions and erasures | Keeping the later | |
| Any other `Erasable` | Not merged | An erasure and then an addition are no single update. |
| `Min` of a struct, or an operation derived from one of Relay's | Not merged | That is the program's code. |
| Sums of floating-point numbers | Not merged | They would be rounded in another way. |

A table of the container's own types would also serve wide keys and values. It was not built, since every container would compile one for a rare path.

What is left: those last three rows, lists, mailboxes, and every container beside a `State`. `progress()` in the plain loop cures them all.
