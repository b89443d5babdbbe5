# Two threads at once: a biased guard that refuses

## The problem

With three OpenMP threads calling `add` 10,000 times, 17 of 20 jobs of two processes printed `done`, with sums of 4,266 to 8,753.
Two threads read the same place in a window and write one record there. The endgame counts what the windows hold, so its sums balance.

The documents allow one thread at a time, not one thread. So a check must tell threads that overlap from threads that take turns under a lock
or hand a job on. The aim was that the fast path pays no more than 2% for it.

## The options

| Design | On the fast path | Verdict |
|---|---|---|
| A plain busy flag | a load and two stores | Not built. Two threads that enter within a store buffer's delay both see it clear, which is the very case that loses a record. |
| Atomic flag | an exchange and a store | Right, and far too dear. |
| Owner only | one comparison, in place of the test of the chute's clearance | Can't tell whether the last owner is still inside. It must refuse a lock, or miss a race. |
| Owner, tested before and after | two comparisons | Finds the overlap only after the write, which may have wrecked the window. |
| **Owner and mark** | one comparison, and two stores to a thread-local byte | Right. Chosen. |

In the last, the owner marks itself and then tests that it is the owner. A second thread withdraws the ownership, calls `membarrier`, and reads the mark, so only
a change of thread pays for a fence. If the owner is outside, the newcomer goes on under an atomic flag, and becomes the owner after 1,024 calls in a row. If it is inside,
the newcomer touches nothing, and the next `advance` fails the job as `misuse`. All 20 jobs of the OpenMP program now end so.

The same guard could wait instead, and make `add` safe for threads. But handlers would then run on any thread beside the program's own code, and a handler that waits for a thread
that sends would hang. An update does not throw, since that ends a program inside an OpenMP loop without telling the others why.

## What they cost

One process sends 16-byte updates to itself, in tables that fit the cache, with the smallest handler. That is the worst case, since nothing else takes time.
Instructions are Callgrind's, for making and applying one update. Times are the lowest tenth of 100 runs in shuffled turns, as a multiple of the old code's, with GCC 12 at `-O3`.
The machine was an Intel Xeon (model 207) with a load of 30 to 45 on 32 threads. The old program against a copy of itself gave 0.99 to 1.01. [An idle machine's figures](#on-an-idle-machine) follow.

| Instructions, time | `Array` | `HashMap` | `Mailbox` | Combining `Array` |
|---|---|---|---|---|
| Before | 44.9, 3.3 ns | 117.1, 12.4 ns | 40.9, 4.8 ns | 57.4, 10.7 ns |
| Owner and mark | 48.0, 1.09 | 119.9, 1.02 | 45.9, 1.11 | 61.6, 1.10 |
| ... without the test of the owner's rank | 44.0, 1.03 | 116.1, 1.02 | 45.9, 1.11 | 59.2, 1.13 |
| ... and with the comparison in assembly (**kept**) | 44.0, 1.04 | 115.9, 1.02 | 43.9, 1.10 | 58.2, 1.07 |
| The same at `-O2`, of the old code at `-O2` | 0.99 | 1.00 | 1.06 | 0.99 |
| Owner only | 41.9, 0.99 | 113.8, 1.00 | 41.9, 1.08 | 56.3, 1.07 |
| Before and after | 45.0, 1.07 | 116.9, 1.03 | 45.9, 1.15 | 56.3, 1.09 |
| An exchange in place of the first store | 47.0, 3.20 | 118.9, 1.52 | 47.9, 2.57 | 62.2, 1.29 |

The last three rows also lack the test of the rank. An open gate implies an open conveyor, and a key's owner is always a rank, so that test could go for arrays, maps and gathers.
It had also caught a part that was assigned from a larger job, so that assignment is now refused. A mailbox takes any rank from its caller, and keeps the test.

**Arrays and maps run fewer instructions than before, and take 0.99 to 1.04 of the time.** Where the loop lies matters as much: the array's figure was 1.01 to 1.05 in another series at `-O3`.
**A mailbox misses the 2%: it pays 6 to 12%, or about half a nanosecond, and combining up to 8%.** No design met it for those, not even the one that is too weak. They keep the check, since the alternative is a wrong answer.

## A plain conveyor's push has no check

[It has one now](bugs/951-two-threads-in-a-plain-conveyor.md). This was the reason to go without.

| | Instructions | Time |
|---|---|---|
| As it is | 36.6 | 3.0 ns |
| Owner and mark | 42.7 | 1.13 |
| Only a thread-local count of pushes, to compare at the end | 37.7 | 1.13 |

The count is less than any whole design needs, since nothing would yet know which threads to sum. This is the library's main path, and has no spare test to give up, so it stays as it is,
and [the guarantees](../docs/guarantees.md) say so. `begin`, `advance`, `flush` and the slow halves of `push` and `pull` do enter the guard, which cost 0.99 to 1.01.
So two threads that overlap in those calls, or one there and one in an update, are found.

## On an idle machine

An AMD EPYC (model 1) with 32 threads timed bba8e21 against 3c9ecbbe, in turn, seven times each. A process sends 4 million 16-byte updates, each a count of 1, to tables of 4,096 entries a process,
and a run's figure is its median of seven such phases. Each cell has the old code's median in nanoseconds an update, and the new code's as a multiple of it.
The last column puts a gate in front of a plain `push`, and is a multiple of the new code without it. That gate is in the caller, and has no slow path.

| Processes | `Array` | `HashMap` | `Mailbox` | Combining `Array` | Plain conveyor | ... with a gate |
|---|---|---|---|---|---|---|
| 1, `-O2` | 4.92, 0.96 | 12.66, 1.02 | 4.42, **1.26** | 6.42, 0.98 | 3.88, 0.99 | 1.53 |
| 1, `-O3` | 4.95, 0.97 | 13.07, 1.00 | 4.40, **1.29** | 6.14, **1.03** | 3.66, **1.06** | 1.53 |
| 32, `-O2` | 12.48, 1.02 | 24.90, 1.01 | 12.46, **1.05** | 12.72, 0.99 | 11.89, 0.95 | 1.17 |
| 32, `-O3` | 12.36, 1.00 | 25.14, **1.03** | 12.09, **1.13** | 12.67, 1.02 | 11.74, 1.00 | 1.15 |

With 32 processes the old code's own runs spread by 10 to 26%, except the map's, which spread by under 3%. The plain conveyor's inline code is the same in both commits, so its column shows how much else moves a figure.
**Arrays, maps and combining pay 3% at most. A mailbox pays more than the busy machine showed: 0.6 to 1.6 ns, which is 5 to 13% in a full job, and up to 29% alone.**

## How often a plain conveyor's race gets through

Three threads push one item at a time without a lock, in a job of one process, on four busy cores. Of 20 runs, this many were `done` with items missing:

| Pushes | 300 | 6,000 | 120,000 |
|---|---|---|---|
| OpenMP | 3 | 13, and 7 from C | 0 |
| `std::thread` | 0 | 0 | 0 |

All the others failed or were right. A race is found when two threads meet in a slow half, so it is short bursts that get through. Two checks that would be free don't work:

- **Refusing a call inside an OpenMP region** also refuses `omp critical`, which is legal, and sees no other kind of thread.
- **Looking at a window as it is sealed** finds nothing. Two threads write one slot and move the cursor once, which is just what one push leaves.

## A plugin was taken for a second thread

A thread was named by the address of its marks. A plugin that links Relay and is loaded by `dlopen` has marks of its own, unless the program exports its symbols. So one thread
that called `add` in such a plugin failed as "two threads at once", where bba8e21 gave the right sums. A linker flag to export the marks would only help those who link by our recipe.
Now a guard finds the marks through a virtual call, and so in the copy that made it. The favoured thread skips that call, and the gates' test is as it was. They stay closed to such a plugin, which takes the slow path.
This came after the timings above, and adds a comparison to each entry, such as that of `ask`.

## Wrong guesses

- A combiner first had an entry of its own before the chute's gate. That took 80.6 instructions, against 62.3 with one gate for both.
- The gate first held the address of the thread's marks. Working that out took a spilled register and an addition: 47.0 instructions for an array, against 44.0 with a key that is read.
- GCC keeps the address of an atomic in a register of its own. At `-O2` the array took 1.23 with an atomic load, and 1.01 with the comparison in assembly.
- The marks first had the initial-exec model of thread-local storage, to spare shared libraries a call. A second copy of the library then failed to load beside Python's.
