# A connection is handed on to the next link

## The problem

Every conveyor of every generation dialled all its links. A counting job with a `State` has three conveyors, so on 256 machines it made 98,000 calls at the start and again at each regroup.
That took 2.8 to 5.4 s at the start, and 4.0 to 5.7 s after a regroup. [Entry 361](361-what-a-regroup-costs.md) had named it.

A loss also moved every later node up by one place in the grid, and a node's place decides its gateways. So two thirds of the pairs would have had no use for a connection that was kept.

## The options

| Option | Calls at the start; at a regroup | Why, or why not |
|---|---|---|
| One connection carries all conveyors of a pair | A third; only new pairs | Not built. Each gateway steers by what its own socket holds, and the deadlock watch counts a socket's bytes. A conveyor would have to read, and finish the writes of, one that the program neglects. Healing would have to move from links to pairs. |
| Both ends mark the stream as they part, and the connection is a channel again | All; only new pairs | Not built. It takes about 7 packets, where a call takes 11. |
| The next link uses the connection without a word | The same | Not built. If the two ends kept different connections, both would wait for ever. |
| **An offer and its answer** | The same | Chosen. It takes two packets and an acknowledgement, and the path of an item does not change. |

## The design

- A link gives its socket back when its conveyor is destroyed, or its process asks to regroup. It does so only if the connection is direct and sound, and no write is half done. Any other is closed then. At first it was left to the old conveyor, and if the program held on to that, the peer would have waited 2 s for an answer.
- A conveyor that a second failure cuts short while it connects keeps what it had got, since the processes of a machine often die seconds apart.
- The lower rank sends a signed offer that names the new link. It sends nothing after that, so the acceptor only has to check the last 64 bytes that have come.
- Frames may follow the answer at once. So the dialler never reads more bytes than the answer still lacks.
- The new link's frames have keys of their own, as before. An old byte that got past the handover would fail its checksum.
- An offer has a head start of 0.25 s, or 2 s once it has reached a peer that is known to keep the connection. Then the usual call runs beside it, with all its clocks and detours. So an offer never decides who is named.
- The tree's links are not kept. Their end is how a process learns that another has destroyed the conveyor, and a parent must be able to close with `done` on its way. They are 255 of a conveyor's 32,895 connections.
- A node stands where its launch rank put it, if the row is still that long, and the rest fill the gaps. That needs no history, so newcomers work it out alike. Only the widest nodes are placed so.

`tests/model/handover.pml` has the model, which also passed with three links. The simulator runs the real handover with `--kept-connections`, and 15,000 seeds broke no promise.
On real processes, two jobs went through 40 generations each that ended with full buffers, with old conveyors held on to, some kills, and in one job 64 resets. Every item was of its own conveyor and in order.

## What it gains

A job makes `Collectives`, a hash map and a `State`, commits, and loses its third node, twice. These are 64 emulated nodes of 8 processes on four cores of a busy machine, in three runs of each version in turn.
The figures are from the regroup until all conveyors stand and a barrier has passed.

| | Before | After |
|---|---|---|
| TCP calls | 5,850 to 6,050 | 410 to 700 |
| TCP packets, with the barrier's | 70,000 to 75,000 | 25,000 to 31,000 |
| Seconds | 1.7 to 2.6 | 1.8 to 2.8 |

The calm rate in the rig, at 32 x 2 and 25 Mbit/s, was 87.5 to 89.8% of the link before and 88.9 to 90.5% after, in six runs of each in turn. An item's path is the same, so that is noise.

**Over loopback the time does not change.** A call costs little there, and the time goes to shared memory and to the links within a node. [The next entry](2001-collectives-need-no-mesh.md) has that profile.

## What is left

- A pair of processes still has one connection for each conveyor that exists, so a counting job with a `State` has two meshes. Only the first option would make that one.
- Each conveyor still shakes hands with every neighbour on its node, and allocates its memory anew.
- With two widths of node that are both common, a loss among the wider moves all the narrower.
