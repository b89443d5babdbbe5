# A collective is one epoch, over a tree of ranks

## The problem

A graph program needs a total to know when to stop. The obvious one, an array with an element for each rank, can't be restored after a loss.
The benchmark, `State` and `relay-kmer` each had private collectives, in which rank 0 took a message from every process, and a sum cost two epochs.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Carry the values in the endgame's waves | The fewest messages, but only for a few bytes, and it changes the one part that has a model. |
| A conveyor with only a tree's links | Less memory, but needs another kind of plan and wiring. It can replace the conveyor unseen. |
| Calls on `Job`, with a conveyor made at the first | Hides a memory bound and its options, and a conveyor keeps its job alive. |
| **An object with an ordinary conveyor: up a tree and down again in one epoch** | P4 to P6, the tending of containers and the search for deadlocks come with it. |

The tree is k-nomial with a radix of 16, so each subtree is a run of ranks. That gives prefix sums, operations that don't commute, and floating-point
results that depend only on the job's size. At 16,000 processes it has four levels, and rank 0 has 48 children. The endgame's tree follows the nodes, and so lacks that order.

Every call sends up the same tree, whatever its root, with a hash of its kind, type, length, operation and root. So calls that differ meet on some edge and fail as misuse.
That is why a barrier is not an empty epoch, which would take one wave less. A `bool` does not compile, since `if (all.all_reduce(changed))` would test the optional.

## Measured

The machine was a shared Intel Xeon with a load of about 40, and each job had three of its cores. Figures are from two runs in turn. With three processes on one node, a barrier took 3.3 to 4.1 µs and an all-reduce of one integer 4.0 to 7.1 µs.
The largest job that ran all the calls had 35 processes. Beyond that, only the tree's shape is tested.

## What is left

1. Time it on many nodes.
2. A message is passed on only once it is whole, and rank 0 sends a copy to each child. Many megabytes want a pipeline.
3. Python starts a thread for each call, as it does for `finish()`, so that Ctrl-C gets through.
