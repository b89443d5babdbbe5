# The collectives need no mesh

## The problem

With [connections kept](2000-connections-are-kept.md), a regroup over loopback took as long as before. So we profiled the making and destroying of conveyors at 48 x 16.

| Part | Share of the processor |
|---|---|
| Allocating, zeroing and freeing its memory | 31% |
| The control thread: offers, and a handshake with each neighbour on the node | 28% |
| The rest of the kernel, the barriers of the test, and the plan | 41% |

At 256 x 16 the plan and its routes take 1.6 ms, and a whole conveyor about 7. No part is large enough to matter alone, so the way to save much is to make fewer meshes.
One of the counting job's three was that of `Collectives`. It had 32,640 connections and 8 MiB in each process, and sent only along the 4,095 edges of a tree.

## The choice

A fourth grid has one hop, and links only along that tree. `Collectives` gets it unless hops are forced, or it does not fit the bound. At 256 x 16, 255 of its links cross the network, and 15 of 16 processes have one neighbour.

It is not an option of conveyors, since a push to another target would have to be refused, and that check would be on every item's path.
The exchange of a `State` uses the same tree, but sends its shards to anybody, so it keeps its mesh.

## What it gains

This is the job of entry 2000, on 64 emulated nodes of 4 processes, on four cores of a busy machine. Each version ran three times in turn. The figures are for making the three conveyors, with one barrier.

| | Before both changes | With both |
|---|---|---|
| At the start: calls | 6,237 | 4,400 |
| ... seconds | 1.13, 1.28, 1.39 | 0.89, 0.97, 1.13 |
| ... a process's processor time, ms | 14.9 to 17.3 | 12.3 to 13.6 |
| After a regroup: calls | 5,900 to 6,050 | 240 to 510 |
| ... packets | 68,000 to 69,000 | 17,000 to 20,000 |
| ... seconds | 1.17, 1.03, 1.43 | 0.61, 0.80, 0.78, 0.89 |
| ... a process's processor time, ms | 14.9 to 15.5 | 10.2 to 10.6 |

The rows of the start are this change by itself. The collectives' own speed hardly moves. At 8 x 4, 200 small sums took 0.45 to 0.50 s before and 0.48 to 0.51 after, and three sums of 2 MB took 0.61 to 0.73 s and 0.48 to 0.72.

On 256 real machines of 16 processes, with both changes, making `relay-phase`'s conveyors took 1.4 to 1.6 s after a middle node was killed, where it had taken 4.0 to 5.7 s.
At the start it took 2.3 to 2.9 s, and before 2.8 to 5.4. The two versions did not run in turn, and differ in other changes too.
