# Feedback and misuse: the updates layer refuses on its slow paths

## The problem

Three programs got a wrong answer or a crash. A combiner whose send function fed a combiner ended in `done`
with a count of 0 for 400. Containers that were made in different orders ended in `done` with a double
read as an integer. A hash map that was updated inside its own `for_each` crashed. No cure may add an
instruction to an update. In each table, only the option in bold was built.

## A combiner that is fed while it sends

It sent from its tables, took new updates into the same tables meanwhile, and then cleared them.

| Option | Verdict |
|---|---|
| Move the held updates to a second table, and send from that | A roll-up would merge at every level. But it doubles the memory, and the first table can fill again before the second is empty. |
| Queue what comes back, as handlers' sends are queued | A finite roll-up could fail with `overflow`. |
| **Refuse while sending** | Every caller already copes with a refusal. Both countdowns have run out then, so only the slow path tests for it. |

Two combiners can still pass an update to and fro for ever in `finish()`. That is no more decidable than
a handler that sends for ever, and a limit on rounds would fail a long chain that ends. But handlers serve
the other processes and notice a failure, and this loop did neither. It now takes a turn every millisecond.
If enough keys circle for a combiner to refuse, the program's own function recurses until the stack
overflows. Relay is not on the stack then, and the same program does that without a combiner.

`cluster.RandomPrograms` runs random graphs of all containers, combiners and handlers, with tiny buffers,
small overflow caps and exceptions, against a serial model. The old code failed it within 40 seeds, with 1,
3 and 5 processes. The new code passed 5,350 fresh seeds on six shapes of 1 to 7 processes.

## Containers that differ

| Option | Verdict |
|---|---|
| Compare the types in the endgame | Too late: a handler has already been given another type's bytes. |
| A conveyor of the layer's own, on which processes compare | More sockets, and another epoch in every phase. |
| An empty phase before each new container | A process that makes a plain conveyor at that point would wait for ever. |
| **A label in the plan's fingerprint, and a revision in the endgame** | No item crosses a link whose ends disagree, and a phase sends no more messages. |

The label is a hash of type names and sizes. A handler's type is left out, since a server and its
clients may well differ in that. With sizes compared, an array no longer checks the index of each arrival.

A label can't show a difference in number. The process with one more container waits in its constructor,
the others wait for it in their phase, and nobody compares anything. So the layer counts the containers
that it has made and destroyed, and waves carry that revision in two bytes that were padding. Before a
process makes a container, it sends the new revision to its neighbours in the newest container's tree. One
of them that is in a phase with an older revision raises the alarm. Each tree carries one such notice an
epoch at most, so its edges can't fill. [The guide](../docs/updates.md#containers-that-differ) lists what
still goes unnoticed.

## An update inside `for_each`

| Option | Verdict |
|---|---|
| Stop delivering to that container during the walk | Deadlocks once all are walking and the buffers are full. |
| Queue the arrivals until the walk ends | The memory grows with the traffic. |
| Apply them to copies, and merge those afterwards | Every lookup must then try two tables, or a gather gives old values. |
| **An error, and walk a copy if you need to** | A walk closes the container's fast path, so the first update throws, however small the map. |

## What it costs

Nanoseconds of processor time an update, for one process that sends 20 million updates of 16,384 keys to
itself. Each figure is the median of seven runs in turn, and each run the best of five phases. The machine,
an AMD EPYC, was busy with other work.

| | `Array` | Combining, no hot keys | Combining, 16 keys | `HashMap` |
|---|---|---|---|---|
| Before | 2.89 | 3.74 | 1.65 | 10.5 |
| After | 2.78 | 3.43 | 1.69 | 10.3 |
