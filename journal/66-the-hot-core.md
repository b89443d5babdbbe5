# What can a hot process be spared?

## The problem

On one node with 30% of the traffic for one rank, that rank's intake sets the pace, at nearly 4 ns an item.
The target is twice the rate of `MPI_Alltoallv`.

## The options

Each is a change of one line to c14431a, and none was kept as a commit. `relay-bench --pattern hot` ran with 10
million items on each of 32 processes of an AMD EPYC (Zen 3) machine, twice in each of three rounds, verified.

| Change | Million updates a second |
|---|---|
| None | 848, 797, 827, 770, 796, 806 |
| `--spans`, which pulls with `pull_batch` | 907, 974, 1,173, 956, 940, 1,154 |
| Arrivals are prefetched as non-temporal, to leave the table in the cache | 941, 920, 982, 991, 790, 836 |
| Arrivals are prefetched 3 KiB ahead, not 1 | 876, 787, 789, 781, 792, 1,023 |
| Senders write the rings directly, without stages | 805, 806, 1,012, 816, 935, 990 |
| Senders that are held up nap after 30 us, not 2 ms | 379, 366, 386, 438, 413, 343 |
| `MPI_Alltoallv`, once a round | 593, 659, 628 |

## The choice

Nothing changes, and the target is missed. A program with a hot target should use `pull_batch`, which gains about
a fifth. The non-temporal prefetch is promising and cost uniform traffic nothing, but 3a3a0eb also reached 961 once in
these rounds, so six runs don't settle it, and it was not tried between nodes.

## A wrong guess

We thought that spinning senders took time from the hot process's hardware thread. Letting them nap halves its
rate, presumably because it then has to wake them.
