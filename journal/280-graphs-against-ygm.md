# Three graph programs against YGM

## The problem

Tip removal had needed nearly twice YGM's lines, and was no faster. The aim for `examples/graphs/` was twice its speed in at most 1.2 times its lines.

## The race

YGM 0072d87 ran over Open MPI 4.1 with its default settings. Its programs were written for this race, by the model that wrote Relay's, and are not in this repository.
Both sides were built with `-O3` and include the same two headers, whose lines are not counted. The clock covers making the containers, loading and the checksum, but not the launch.
Inputs had 2 million vertices with hubs, or bases. All checksums agreed, except that `disjoint_set` chooses other labels and was not compared.

Four processes had four cores of a shared Intel Xeon. Seconds are for four rounds in turn. Other jobs came onto those cores at the end of the third, and stayed in the fourth.
Lines are those of clang-format, without blank ones and comments.

| Program | Relay | YGM | Ratio in rounds 1 and 2 | Lines |
|---|---|---|---|---|
| **Search by levels** | 0.55, 0.73, 0.74, 1.68 | 3.13, 2.76, 3.16, 7.80 | 5.7, 3.8 | 38, 39 |
| Search, asynchronous | 1.28, 1.69, 1.67, 2.86 | 3.41, 3.41, 3.49, 8.44 | 2.7, 2.0 | 28, 29 |
| **Components by asynchronous joins of trees** | 0.24, 0.20, 0.27, 0.74 | 1.52, 1.78, 1.48, 5.95 | 6.3, 9.1 | 39, 38 |
| Components by asynchronous labels | 1.23, 0.96, 1.09, 2.19 | 3.01, 2.52, 2.50, 6.74 | 2.4, 2.6 | 27, 28 |
| Components by YGM's `disjoint_set` | | 8.01, 9.26, over 30, 19.8 | | 17 |
| **Tips, by asynchronous walks** | 0.26, 0.17, 8.53, 0.44 | 1.25, 0.76, 2.91, 3.04 | 4.8, 4.4 | 51, 52 |

The rows in bold are the examples, and only they recover from a loss. Relay's other two forms were slower, and are not kept.
Form for form, the aim is met. Against YGM's *shortest* form the examples have 1.3 and 2.3 times the lines, since Relay has no disjoint set.

**Relay lost once**, in the third round of tips, when some twenty other processes were runnable on the four cores. A walk is a chain of hops, and each probably waited for a time slice. That was not examined.

## What the examples asked of the library

Only `find(index)` on an array's part: a handler knew an index, and had to work its place out from the job's size. Joining trees needs no lists of neighbours at all,
which is why it is five times faster than spreading labels.

The test kills a process through a preloaded `fflush`, at the second line of progress. So it needs no clock, and the examples need no hook.

## What is left

1. Race on a quiet machine, on several nodes, and with YGM's buffers tuned.
2. A mailbox's handler misses the cache for each item, where a container prefetches. That is the likely reason why the two plain asynchronous forms lead by least.
3. The examples start again after a loss. None shows a `State`.
