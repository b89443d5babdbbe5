# The updates layer: one phase for all containers, closed from the last to the first

## The problem

Calls must make progress themselves. If each container served only its own conveyor, a process that
waits in one would deadlock with a process that waits in another, or that ends them in another order.
And a handler on one conveyor can't push to a second that has come to rest: only that conveyor's own
deliveries may wake it.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A phase and a `finish()` for each container | The deadlocks above become the user's to avoid. |
| One conveyor for all, with a kind in each item | Every item is as large as the largest, and is dispatched one by one. |
| A conveyor each, and a second endgame across them | Repeats the hardest part of the core, and open conveyors flush slowly. |
| **A conveyor each, one `finish()`, and handlers send only to their own container or earlier ones** | Chosen. |

The rule is the one that C++ scopes suggest anyway, since a lambda can name only what is declared. A
container closes once every later one whose handler may send is done, so containers without such
handlers all close at once. Waits between containers point one way, so a handler that feeds an earlier
one can simply be held back, and only a handler that feeds itself needs much overflow memory. The
price is one endgame after another for a chain of mailboxes, and one memory bound for each container.

A handler that feeds itself can't tell a paused target from a circle of full buffers, so it must keep
taking items, and a long pause can end in `overflow`. Past half of the cap it takes one item a turn.

## What it costs

`relay-updates-cost`, 4 million items a process, on 32 shared cores with other work running. Time
through the containers over time by hand: the median of five runs in turn, and the range. The target
is 1.15.

| Shape | Histogram | Gather |
|---|---|---|
| 1 x 32 | 0.77 (0.61 to 0.99) | 1.01 (0.87 to 1.11) |
| 8 x 4 | 0.98 (0.67 to 1.99) | 1.03 (0.93 to 1.14) |

The busy machine flattered the histogram. On an idle one (AMD EPYC, 32 hardware threads), with 8 million
items and a faster conveyor, it missed the target: 1.36 and 1.22 in two series at 1 x 32, and 1.26 at 8 x 4.
The compiled loops showed a division for every update, and a size worked out anew for every arrival.
An array now multiplies by a reciprocal and keeps its size. The hand-written loop still divides, as a
user's would. At 97c2c14:

| Shape | Histogram | Gather |
|---|---|---|
| 1 x 32 | 1.09 (1.06 to 1.17) | 1.05 (0.51 to 1.09) |
| 8 x 4 | 1.12 (1.09 to 1.19) | 1.06 (1.05 to 1.09) |

## What the tests found

The tests that flood until a process is killed hung, because the victim's sends were starved before it
reached its last step. The first guess was an unfair order of forwarding; changing that did not help.
`ss` showed a connection with 32,768 bytes queued, a segment size of 32,768 and an open window of
24,576. The caller had taken its segment size from the listener's window, before the accepted socket's
buffer was cut down. Only a window probe sends such a segment, and traffic the other way kept putting
the probe off. With 24 KiB sockets and 256-byte frames, the slowest of 12 ranks on a plain conveyor had
its pushes refused for 1 to 2 s of a 2 s run. With segments limited to a quarter of the buffer it was 0.02 s.
