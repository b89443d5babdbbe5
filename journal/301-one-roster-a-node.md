# One roster for each node

## The problem

At 1,000 x 128 a process should need at most 32 MiB with one conveyor, and `relay plan` should count all of it. It counted only the conveyor's 8 MiB.
No such job can run here, so `tests/plan/whole_process.cpp` gives one real process a made-up roster, and has it make a conveyor in a failed generation.
That has the plan, the tables and the pools, and lacks only the gateway. These figures are from a first form of it, with a bound of 8 MiB.

| Private memory of rank 0, KiB | Before | With the shared image |
|---|---|---|
| Joined, as a job of one | 252 | 252 |
| With the roster | 17,492, in 39 ms | 1,428, in 3 ms |
| With a conveyor | 28,540 | 4,612 |

The image takes 3.5 MiB for the node. Of the old 28,540 KiB, about 10,000 were free memory that the allocator kept.

## The options

| Option | Verdict |
|---|---|
| Keep the packed form, privately | 3 MB in each process, and the agent still seals and sends a copy to each. Not built. |
| Ask the agent for a member when it is needed | A paused agent would stall every new conveyor. Not built. |
| One flat image that the agent makes and all map read-only | Chosen. It has 32 bytes for each rank, with an index by incarnation. |

Names and addresses stay private, once for each node, since `Job::host_of` returns a reference to a string. Under 128 members, or if the agent is refused
the memory, the roster travels as before and each process makes the same image on its heap. So there is one reader, and a shortage in the agent ends no job.

## What else grew with the ranks

| What | Before | Now |
|---|---|---|
| The facts of a plan's fingerprint, as one list | Making a conveyor peaked 6.5 MiB above what it kept | Hashed in pieces: 2.7 MiB above |
| Rank 0's answers in a roll call for deadlocks | 64 bytes a rank from its first wait on, by the struct's size | Only those that have answered, and freed afterwards |
| `Shape` | 8 bytes a rank | The same, and counted |
| Route tables | 2 MiB, within the bound | The same |

## The plan against measurements

| Job | Measured, MiB | Counted, MiB |
|---|---|---|
| 1,000 x 128, one process without its gateway | 11.4 | 17.6, or 24.6 with it |
| 1,000 x 192, the same | 17.4 | 26.2 |
| 1,000 x 16, the same | 2.0 | 4.3 |
| 2 x 128, emulated, jammed at a hot target: pages, page tables and sockets of every twelfth process | 6.7 | 9.3 |
| 4 x 192, the same | 6.3 | 9.2 |

`relay-bench --check-order` verified 51 million updates at 2 x 128, and 154 million at 4 x 192.

## What is left

1. These are not counted: the one process that `relay status` asks for the roster copies and encodes it, about 20 MB for a moment at 1,000 x 128.
   Rank 0 holds about 16 MB while every process of such a job stands still. Both are estimates.
2. Each agent still has the roster as a vector of members, and makes two more copies while it makes the image.
3. Every process works out the same plan, which takes 42 ms at 1,000 x 128.

A trap: a process's proportional share of shared memory leaps when its neighbours unmap. Samples taken while a job ended showed 25 MiB where it used 6.
