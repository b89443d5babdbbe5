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

Six runs could not settle differences of a tenth, so c9b5d23 has a small copy of the job with a switch for each
design. Medians and ranges of 12 runs in turn on a Zen 3 machine, whose host disturbed the first four, and of 16 on a Zen 5:

| Design | Zen 3 | Zen 5 |
|---|---|---|
| Arrivals are prefetched 1 KiB ahead, as it was | 836 (496 to 1,168) | 1,408 (1,160 to 1,607) |
| **Further ahead**: 2 KiB on Zen 3, and 3 on Zen 5 | 819 (423 to 1,173) | 1,515 (1,357 to 1,950) |
| Senders that are held up spin on `pause`, which leaves a core to its other thread | 852 (364 to 1,183) | 1,401 (1,194 to 1,578) |
| Both | 900 (578 to 1,183) | 1,635 (1,395 to 1,838) |
| ... with a non-temporal prefetch, 2 KiB ahead | 859 (584 to 1,142) | 1,519 (1,106 to 1,639) |
| ... reading a link's four blocks in a row | 886 (356 to 1,161), non-temporal | 1,624 (1,370 to 1,771) |
| Senders that are held up sleep for 30 us, and nobody wakes them | 934 (717 to 1,188) | 1,598 (1,350 to 1,790), further ahead |
| Further ahead, and pulling a batch at a time | 1,046 (514 to 1,484) | 1,906 (1,393 to 2,220), with `pause` |

## What the hot core spends

On Zen 5, 55% of the pull loop's samples fall on the program's own update of its table, and 21% on the load of the item.
Relay's calls between blocks take about 5% of the core, and the process's own pushes a sixth.

- **The wait for items** can be spared. At 8 GB/s, 1 KiB ahead is only about one memory latency.
- **A store of the position for each item** is what a single `pull` has over a batch. We tried to have the compiler
  move it out of the loop, with typed loads and a loop of one entry. GCC 12 kept it.

## The choice

The prefetch goes 3 KiB ahead, which gains 8 to 10% on Zen 5. On Zen 3, 2 and 4 KiB changed nothing, for hot or uniform traffic.
**The target is still missed.** A program with a hot target should use `pull_batch`, which gains a sixth to a quarter more.

`pause` alone gained nothing. Sleeping gained 12% on Zen 3 and little on Zen 5, but it is a timer that guesses: a lone
sender's ring empties in about 16 us, so by our reckoning it would slow a pair of processes several times over.

## A wrong guess

We thought that spinning senders took time from the hot process's hardware thread. Letting them nap halves its
rate, presumably because it then has to wake them.
