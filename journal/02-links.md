# Links: rings within a node, one TCP connection for each link between nodes

## The problem

A porter needs a first-in, first-out path to each peer that costs almost nothing an item, has a fixed
size, and breaks visibly when the peer dies. MPI fails the last: with one rank killed, `mpirun` kills
the job, and with `--enable-recovery` the survivors hang. So Relay has its own transports.

## What an item looks like on a link

A forwarded item must carry its sender and target. The budget at 256 x 16 is 17.2 bytes on the wire
for a 16-byte item.

| Option | Bytes an item | |
|---|---|---|
| Both ranks, 32 bits each | 24 | Half again as slow wherever the network is the limit. |
| The sender's and target's positions on their nodes, 4 bits each | 17 | Only on a regular grid. |
| **A number among the pairs that share this link** | 17 | Any grid. |

The third is label switching. Each link carries a known set of (sender, target) pairs, 256 of them on
the network hop, and the tag numbers those. A forwarder looks the tag up and gets the next link and
the next tag. The porter then knows nothing about grids, a ragged shape costs no extra instruction,
and one hop needs no tag at all. Measured with 4,096 real processes and a million items each: 17.04
bytes for each item that left its node, with frame headers and the endgame included.

The tag follows its item, and is not in an array beside the items. A link is then a plain stream of
records with one cursor, and a part-filled buffer needs no compaction. The price is unaligned records,
so `pull` copies an item out and can't hand over a `span<T>` in place.

## Within a node

A ring for each direction, filled and read in place. It counts records, not blocks, so sending a
part-filled block wastes no room. The counts run on across epochs, and the producer writes the epoch
and item size beside them: a consumer that is still in the last epoch leaves newer records alone.

A first sketch packed 16 bits of epoch into the count. A link that stayed unused for exactly 65,536
epochs would have replayed its old records. That was caught on paper.

The memory is a `memfd`, passed over a local socket. It has no name, so nothing is left behind however
the job ends. Opening `/proc/PID/fd/N` would need no socket, but fails between containers.

## Between nodes

| Option | For | Against |
|---|---|---|
| One connection for each pair of processes, shared by hops and conveyors | Few sockets | Needs credits of its own, or one full conveyor stalls the others (P7). Credit messages wake sleepers. |
| **One connection for each link** | TCP's window is the flow control. The kernel's buffers belong to one conveyor, so P9 can count them. | Making a conveyor costs connections. |

Only the second was built. A process has 16 data sockets at 4,096 processes.

A frame has a 24-byte header with two XXH3 checksums. The header has one of its own because a damaged
length would otherwise leave the reader waiting for bytes that never come. Both are seeded with a key
from the handshake plus the frame's number, so a frame that is repeated, or from another connection or
generation, fails like a damaged one, at no cost in bytes.
