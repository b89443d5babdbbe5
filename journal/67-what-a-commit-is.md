# What is a commit made of, and where do its copies go?

## The problem

A program's containers must come back after a loss, evenly spread over a job that now has another size.
The same must work from disk, in a new job. A program that does not use this must pay nothing.

## What is saved

| Design | For | Against |
|---|---|---|
| The table's memory as it is, taken over by a buddy (as Fenix and Charm++ do) | No packing | It needs a spare, or the buddy has twice the load for ever. Lists have pointers. Free slots travel too. |
| Fixed partitions, with a table from partition to rank | Only the lost share moves | One more lookup in every update of every program, and an array's `local()` would no longer be r, r + n and so on. |
| **Entries under their global keys, dealt out again by a restore** | The containers stay as they are. Memory, disk, fewer ranks and more ranks are one path. | A restore moves everything. |

Only the third was built. Its price is that on one host a restore takes as long as sending the state six
to eight times. If that matters beside a phase, partitions are the next step.

A `State` keeps every container of its `Updates`, unless one is marked as scratch. At first it was told which to
keep (b9a677a), so that no other container would compile code to save itself, and one that can't be saved would
fail to compile. But a container that was forgotten came back empty, and the answer was wrong in silence. Now
each mistake is an error at run time, or at worst a needless copy.

A program's own values must be equal in all processes, and each compares its own with its neighbour's. Taking
rank 0's in silence would turn a count kept by each process into a wrong answer.

## Where the copies go

This was settled by counting, for 256 nodes of 16 with one copy.

| A process's copy goes to | Gateways that a node's copies use | Extra work of a holder after a loss | Pairs of nodes whose loss is fatal |
|---|---|---|---|
| One buddy on the next node | 1 of 16 | 100% | 0.8% |
| **16 processes on the next 16 nodes** | 16 | 6% | 12.5% |
| All other nodes, as in ReStore | 16 | 0.4% | 100% |

Holders are counted by process and not by node. Otherwise the last survivor of a node would get a whole node's copies.

## What failed

- **Huge pages** first made a commit two to three times slower, and were dropped. They came back with
  [the reuse of buffers](74-what-a-commit-costs.md).
- **The benchmark hung**, because it made its `State` in an open phase. Making a conveyor serves no container,
  so those still sending waited for those who had arrived. A `State` now finishes the phase first.
