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
its hall. Fitted halls let many such items wait at once. A step of 3.5 to 5 times remains at the limit.
A way to flush a conveyor should remove much of it.
