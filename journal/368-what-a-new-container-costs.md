# Can a container of a new kind be made in 0.3 ms?

Not while it makes links. A loop that repeats a kind [reuses them](282-reusing-conveyors.md), and takes 0.01 ms. An array whose size changes each time can't, and `relay-containers` now has a row for that.

Milliseconds to make, use and destroy one, with four processes on a **shared** Intel Xeon, in three runs in turn:

| Memory bound | |
|---|---|
| 8 MiB, the default | 2.1, 2.2, 2.0 |
| 256 KiB | 1.4, 1.2, 1.0 |

*A wrong guess:* the profile is led by allocating, mapping and unmapping the rings, so smaller or recycled rings looked enough. Over half of the time stays without them.

Nothing was changed. These would reach the aim:

| Option | Why it was not built |
|---|---|
| Take a spare of another label, and compare labels in an epoch of the constructor's | By mistake, another process may take that spare with its old label, and would read the comparison as an update. It has to travel in the endgame's messages. The constructor would also wait for the whole job, and not only its neighbours. |
| Compare them in the first phase | An update could come first, so each index would need a check at its owner. |
| All containers share one set of links | P7 needs credit for each container on every link. |

Meanwhile a loop can give its arrays one size, or use a hash map, whose kind has none.
