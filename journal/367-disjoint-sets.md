# Disjoint sets belong in the library

## The problem

[The example of components](280-graphs-against-ygm.md) had 39 lines, and YGM's shortest 17, because YGM has a `disjoint_set`. The difference was a subtle handler, which each user would write again.

## Choices

`DisjointSets` is that example's array, mailbox, gather and collective. It adds no message and no kind of stored part.

| Question | First guess | Chosen |
|---|---|---|
| What does the array hold? | Each member's parent | The distance down to it. A fresh array then has only roots, and needs no filling if a restore changes its owners. |
| What does the program read? | The trees, with an error once they change | A copy from the last `finish()`, for 8 more bytes a member. A faster process's next joins would have raised that error only now and then. |
| Which keys? | | Numbers below a size. YGM takes any key, and pays for a hash table, so the race against it flatters Relay. |

## Measured

Seconds for 2 million vertices or bases, in three rounds in turn, with four processes on a **shared** and busy Intel Xeon. The programs and the checks are those of entry 280.

| | Relay | YGM | Lines |
|---|---|---|---|
| Components, against the same algorithm | 0.58, 0.39, 0.43 | 2.70, 2.46, 2.89 | 22, 38 |
| ... against `disjoint_set` | | 10.3, 12.1, 10.2 | **22, 17** |
| Search by levels | 1.28, 0.88, 1.13 | 6.18, 4.88, 7.75 | 38, 39 |
| ... against the asynchronous search | | 6.63, 5.19, 7.08 | **38, 29** |
| Both asynchronous | 2.98, 2.17, 2.41 | the same | 28, 29 |
| Tips | 0.30, 0.18, 0.28 | 1.71, 0.81, 2.44 | 51, 52 |

**Against YGM's shortest forms, two examples have 1.3 times the lines, and the aim was 1.2.** Three lines of each recover from a loss and show progress, which those forms don't.
The asynchronous search would meet the aim, but takes over twice as long, so it is not the example. A call that sums over a part would save two lines of each checksum, and was left out, since it would serve little else.

## What is left

Only a member's owner can read its set, so others need a mailbox. There is no thread handle, and nothing for Python.
