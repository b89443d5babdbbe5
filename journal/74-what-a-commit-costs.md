# A commit costs its fresh pages, so it keeps the old ones

## The problem

A commit of 256 MiB a process should take at most 1.3 times as long as sending those bytes once. On an idle
machine of 32 cores, with 16 processes as 4 emulated nodes, an `Array` took 4.08 times as long (3.16 to 5.46) and
a `HashMap` 2.49 (2.31 to 3.40), at 160ec30. The yardstick keeps nothing, while a commit fills 512 MiB.

## What was tried

Seconds for the commits of one job, in order, from `relay-updates-cost --part commits`. Sending once took 0.2 s with
16 processes, and 0.3 to 0.4 s with 32 as 8 nodes. The middle rows were tried on the way to the last, and not committed apart.

| | Processes | `Array` | `HashMap` |
|---|---|---|---|
| Fresh buffers from the heap (160ec30), median of three | 16 | 0.99 | 0.60 |
| Fresh huge pages, and a map packed without branches | 16 | 2.48, 2.60, 0.37, 0.43, 0.39 | 0.48, 1.56, 0.43, 0.47, 0.57 |
| The buffers of the commit before last, and cells of 4 KiB | 16 | 0.34, 0.37, 0.32, 0.30, 0.31 | 0.35, 1.42, 0.34, 0.34, 0.34 |
| The same with cells of 512 bytes, median of seven | 32 | 0.49 | |
| ... of 2 KiB, and of 8 KiB | 32 | 0.48, 0.51 | |
| **Cells of 512 bytes, stored past the cache** (087a9d4), median of five | 32 | 0.43 | 0.55 |

The runs of over a second touched memory for the first time in a while. We take that for the virtual machine's host
finding pages for it, since the same code took 0.4 s just after. That would also be why huge pages
[once looked slow](67-what-a-commit-is.md). A job's first two commits can't avoid it, and may be slower now than on small pages.

The size of a cell was a wrong guess: what is left is copying. A commit reads the container, writes the process's own
shards, reads those and writes the copy. Storing the copy past the cache saves reading its lines first.

Spare buffers were once rejected for holding the peak of memory for ever. They are marked with `MADV_FREE`, so the kernel
takes them back if it needs them, and a job has to fit the peak anyway.

## The result

The target is missed: 1.34 (1.00 to 8.55) for an `Array` and 1.70 (1.00 to 5.47) for a `HashMap`, with 32 processes.
On 64 one-core machines with one process each, an `Array` took 1.64 (1.31 to 1.66), and two of those three commits were
into fresh memory. A restore took 1.58 there, since the job's size had not changed and no entry moved.

## Not built

- **Sending straight from the container**, and overwriting the own shards once the commit is done, would save a pass and
  a quarter of the peak. A hash map would have to be packed twice.
- **Saving only what changed** needs a mark in every update, which programs without a `State` would pay for.
- **Checksums while writing.** They are taken only with a directory, which was not timed.
