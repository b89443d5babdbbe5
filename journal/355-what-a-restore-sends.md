# Which of a restore's messages grow with the job? Receipts, inventories and orders

**The problem.** [On 500 machines](320-a-thousand-real-machines.md) a restore spent 1.4 s planning and 1.9 s dealing, though its table was small. The first restore had planned in 0.6 s.
Each process has a receipt for every other, and each went in a cell of 128 bytes. All inventories and orders pass through rank 0's link, and are mostly small numbers in 8 bytes.

These are milliseconds in rank 0, after a host is killed in `relay-bench --resume`. The 32 hosts of 16 processes are namespaces at 10 Mbit/s, on six cores of a very busy machine.
Each figure is one run, and each row adds to those above it.

| | Planning | Dealing |
|---|---|---|
| Before | 827 | 331 |
| Receipts travel as bare records of 32 bytes, in an epoch of their own | 871 | 235 |
| No orders for the 15 shards of receipts that are always empty | 836, 791 | 115, 197 |
| Inventories and orders leave out their zero bytes | 483, 398 | 221, 136 |

- I had expected fewer orders to shorten the planning. They showed no gain of their own there.
- Over loopback, 64 x 16 on the same cores dealt in 371 and 369 ms before, and in 296 and 493 with bare receipts. There the added epoch costs what the bytes save.
- The whole phase took 21.3 to 23.6 s, in no order. **Nothing larger was run.** A hand-over plans in the same way, and was not timed.

## Where the rest goes

Eight hosts of two processes at 50 Mbit/s, on the same cores, as multiples of a calm job in single runs:

| A process | A host | ... with `--restart` | Two hosts | A silent host | Notice | Notice to three | A process, with 384 MB | ... with `keeps_owners` |
|---|---|---|---|---|---|---|---|---|
| 1.09, 1.12, 1.15, 1.18 | 1.21 | 1.22 | 1.23 | 1.50 | 1.20 | 1.33 | 1.54 | 1.40 |

Before these changes, a process cost 1.10, 1.14, 1.14 and 1.18, and the last two columns were 1.54 and 1.38. So a small job gains nothing.

- **A killed process** cost 3.7 s in one traced run. Of that, 2.0 s were the last round, in which four slices use half of the links.
  To put that short round first gains nothing (calculated): 32 slices are left for 15 makers either way.
- **With 384 MB** the kill falls 1.1 s before the end of the job, inside its last commit. The regroup took 0.6 s, the repair 2.8, the dealing 0.3, and the replay with the repeated commit 10.0.
  The aim of 1.2 allows 6.6 s in all, so only finishing the interrupted commit could reach it.
- **Making conveyors** is mostly the kernel's work on pages. In a profile of a restore at 64 x 16, mapping, allocating and collapsing them took 27% of the samples, and no function of the `State` over 2%.

## What is left, in order

1. Keep a node's shared memory across a regroup, or let the `State` borrow a container's conveyor.
2. A drain with one regroup.
3. Share out the last rounds' slices by host, or split them by owner. Half phases on disk depend on which round a slice is in.
4. Finish a commit whose first epoch was done, instead of repeating it.
5. A calm phase at 16 x 16 took 1.06 to 1.15 times as long with `--resume`, and 1.09 at the median of six. That was on a quiet Zen 3, with 6 million updates a process and phases of 2 s. The aim is 1.05.

Trap: the planner relies on `Receipts` saving everything in its first shard.
