# Thread handles: safe, but the updates themselves are still serial

## The problem

An OpenMP loop could update only under a lock ([entry 98](98-two-threads-at-once.md)). The aim was at most twice the time of the same cores as processes.

## What was built

A handle finds each update's owner and gathers the records. After each 32 KiB it tries for the lock of its `Updates`, and at 256 KiB it waits for it.
In its turn it pushes them under one entry of the guard, so it needs no favour, and it applies whatever arrives meanwhile.

One handle for each container keeps the calls typed and inline. It can't be copied, and compares the thread pointer in each update: with `firstprivate` as the idiom,
forgetting that word would have been a silent race. `finish()` refuses while any handle holds updates.

## Measured

The machine was a shared Intel Xeon with a load of about 40, and each job had three of its cores. Figures are from two runs in turn. 67 million updates with hashed keys, as three processes and as one with three threads.

| | Processes | Threads | Ratio | Share of the samples: gathering, pushing, applying |
|---|---|---|---|---|
| Array of 2^14 | 0.22, 0.27 s | 0.70, 0.62 s | 3.2, 2.3 | 41%, 29%, 18% |
| Array of 2^25 | 0.47, 0.51 s | 1.24, 1.34 s | 2.7, 2.6 | 18%, 14%, 59% |
| Map of 2^14 keys | 0.61, 0.60 s | 2.15, 2.03 s | 3.5, 3.4 | 17%, 13%, 63% |
| Map of 2^24 keys | 0.64, 0.77 s | 1.92, 2.08 s | 3.0, 2.7 | 15%, not read, over 62% |

**That misses the aim.** The guess had been 1.2 for a small array and 2.1 for a map. But pushing and applying are most of the work, and both are under the lock.
The table probably also moves to another core's cache with each turn.

## What is left

1. Apply in parallel. The log of a large map is already sorted into lanes, which threads that wait for the lock could apply side by side, if a segment's split were safe for that.
   Arrays and small maps need their arrivals sorted into stripes first.
2. Sort by link in the handle, so that a turn only copies blocks.
3. Handlers that run in a handle's turn find the gates closed, and send by the slow path. A `Gather` has no handle, since its answers have one order.
