# relay-kmer keeps its buckets where they are

## The problem

A loss while `relay-kmer` read or counted started all that again. `State::run_resumable` was the obvious cure, but
a restore moves the whole state and then copies it. That pays only if the state is much smaller than the traffic.
Super-k-mers are kept as they arrive, so there the two are equal, and a restore alone takes
six to eight times as long as sending them again. Committed slices would copy them at every slice.

## Two designs

**Through a `State`.** This was built for `--updates`, whose counters are smaller than its traffic.

**In place.** Survivors keep their buckets, and nothing is copied. The plain files are read in up to 16 rounds, each
an epoch. A bucket only grows, so it can go back to the last round that was done, and needs no receipts. A round is a range
of bytes, so it does not depend on the job's size. The minimizers of the lost are hashed again over the new job, in a new
[layer](../apps/kmer/count/partition.hpp) of buckets. All is read again, but an item is sent only if its layer lacks that round.

Seconds for `count --histo`, against starting again (160ec30). All histograms of one input were equal.

| | | No loss | A kill while reading | A kill while counting |
|---|---|---|---|---|
| 1 Gbase, 32 processes as 8 emulated nodes, three runs in turn | Starting again | 0.41 to 0.59 | 0.85 to 0.86 | 1.08 to 1.12 |
| | **In place** | 0.44 to 0.48 | 0.87 to 0.99 | 0.98 to 1.05 |
| The same with `--updates` | **Starting again** | 1.43 to 1.48, once 9.88 | 2.48 to 2.91 | 3.24 to 3.43 |
| | Through a `State` | 1.99 to 2.26 | 4.01 to 4.33 | 4.51 to 4.70 |
| 18 Gbases, 64 one-core machines x 16, single runs | Starting again | 16.0 | 22.9 | 31.0 |
| | **In place** | 16.6 | 22.7 | 25.8 |

The older build also lacks narrowing at the sender. The 18 Gbases are one file of 60 Mbases, named 300 times.

## The choice

In place is the default. It gains only the sending, which was half of the reading on real machines and little on one host.
The kill while reading gained nothing there: that input made two rounds, and the first was not quite done. Shorter rounds
would have helped, but each costs a wait for the slowest process.

Through a `State` lost in every case on one host, and took 8.5 GiB instead of 4.5, or 12.1 after a loss. So `--updates`
starts again unless it is given `--resume`. That should pay for deep reads on a slow network, which has not been measured.

Layers would also let the library's restore move only the lost share of a `HashMap`, for one more lookup in each update.

## Can the tests fail?

With the roll-back left out, the tests at first passed: the drill struck just between two of four rounds. With three
rounds they fail. They also fail if `--resume` does not let the `State` save what has arrived.
