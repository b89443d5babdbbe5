# Bug 951: two threads in a plain conveyor lost, altered and repeated items

Found by an independent check of the core. Two threads that pushed 300 items each left altered items in 17 of 20 epochs that were `done`. Two that pulled got items twice in 18 of 20.

**Cause.** The inline `push` and `pull` did not go through the thread guard, since that [cost more than 2%](../98-two-threads-at-once.md). Nor did `unpull`, the elastic conveyors of C, or the macros of `convey.h`.

**Fix.** Each conveyor has a gate of the guard, as containers have. A call of one item passes it, and a call of many takes one entry. The pass lasts until the item has been copied.
The second thread's push or pull moves nothing, and the next `advance` fails the job as `misuse`. `convey.h` asks the library once for its thread's marks, and passes the same gate.

A pass now marks which gate it is at. Before, a thread that handed one job on in mid-phase and went on with another could be taken for being inside the first.

## What it costs

`relay-bench` ran four times at 40e7e104 and at 1af4e213, in turn, on an idle AMD EPYC with 32 threads. Every run verified. The rates are in millions of updates a second.

| Case | Before | After | Ratio of medians |
|---|---|---|---|
| 1 x 32, `--items 150000000` | 2,572, 2,741, 2,736, 2,749 | 2,524, 2,524, 2,445, 2,552 | 0.92 |
| 1 x 32, `--items 100000000 --spans` | 2,491, 2,469, 2,506, 2,461 | 2,195, 2,228, 2,116, 2,197 | 0.89 |
| 1 x 32, `--kmers 3000000` | 398, 733, 683, 692 | 723, 682, 658, 669 | 0.98 |
| 256 x 16, `--items 500000` | 488, 469, 489, 475 | 460, 433, 450, 450 | 0.93 |

Spans take one entry a call and no check an item, so their loss is not the check's. It was not traced.

## The cheaper design is not sound

It tests the owner and stores nothing. A second thread gives itself a copy of the windows, and a later `advance` looks whether the old ones have moved. But the first thread may be
descheduled between its test and its write for any time. The epoch can then be `done` before the write, and the push returns true for an item that nobody gets, and that lands in a
block of the next epoch. No later look helps, since that run and one whose threads take turns are alike until then. So the first thread has to mark itself. That design was not built.

## What can't be seen

A batch is lent until the next pull. A thread that still reads it while another pulls is in no call of Relay's, so that run makes the same calls as a right one.

**Tests.** `PlainThreads` in `tests/cluster/client/`, `tests/unit/os/thread_guard_test.cpp`, and `tests/c/threads_test.c`, which holds a thread inside each kind of call.
