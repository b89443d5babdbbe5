# Items of variable size: a small room for each sender, and halls on request

## The problem

An item larger than a buffer travels in pieces, and the hops mix the pieces of different senders. Room
for the largest item of each sender is 4 GiB for 4,096 senders of 1 MiB.

## Options

| Option | Outcome |
|---|---|
| A shared pool, and stop pulling when it is full | Deadlocks: the pieces that would free it are behind the one that doesn't fit. Not built. |
| Hand the pieces to the user | Only moves the problem. Not built. |
| Ask for room for every item | A round trip for 16 bytes. Not built. |
| Small items just go; large ones ask for a hall of the largest size | Built first. |
| **The same, with halls of the item's size** | Chosen. |

Requests and grants have their own small conveyor, so they never queue behind data. A process asks for
one hall at a time, holds none while it waits, and sends as soon as it has one, so there is no circle
of waits. Order follows because all cells take the same conveyor, one item after the other.

## Measured

Every process sends 16 MiB to random targets through a mailbox for up to 1 MiB, with default options.
GB/s for the job, one run each on a busy machine; the first two rows ran the same code both times, and
show the noise.

| Item | 1 x 32, largest halls | 1 x 32, fitted halls | 8 x 4, largest halls | 8 x 4, fitted halls |
|---|---|---|---|---|
| 1 KiB | 10.19 | 9.15 | 5.41 | 2.84 |
| 64 KiB, the most that need not ask | 9.67 | 7.04 | 6.52 | 3.62 |
| One byte more | 0.20 | 1.99 | 0.13 | 0.70 |
| 1 MiB | 2.45 | 2.26 | 1.75 | 1.63 |

We had expected a round trip to be the cost of asking. The rate of the first version works out at 10 ms
an item, which is how long a stream's part-filled buffer waits: an item's last cells sit there, and keep
its hall. Fitted halls let many such items wait at once. A step of 3.5 to 5 times remained at the limit.

## Measured again

`relay-updates-cost --part sizes` on an idle AMD EPYC machine with 32 hardware threads, in GB/s. The first
two columns are medians of three runs of 32 MB a process, at 3622361. The others are single runs of
2 MiB a process, at b04c766, with eight processes to a thread and a limit of 8 KiB.

| Item | 1 x 32 | 8 x 4 | 16 x 16, two hops | 16 x 16, three hops |
|---|---|---|---|---|
| 256 bytes | 13.3 | 11.3 | 5.1 | 6.8 |
| The most that need not ask | 18.2 | 11.3 | 4.1 | 7.5 |
| One byte more | 15.1 | 10.2 | 1.5 | 1.5 |
| 1 MiB | 15.1 | 8.1 | 1.9 | 6.2 |

With a thread for each process the step is now 10 to 17%, so no way to flush was added. The porter's timing
has changed since the first table, and so has the machine's load; we did not separate the two. With
256 processes a step of 3 to 5 times remains. That is 1.4 ms an item, for a request and a grant between
processes that must each wait for their turn on a core.

The seven scenarios for sized items and handlers passed on 256 processes as 16 nodes in three hops. In
two hops six passed; the seventh's bound of 1 MiB is too small for that grid, and was refused with the
size needed. Two quick ones stay in the tests at that size.
