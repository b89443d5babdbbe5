# Combining: survey briefly, then look only for the keys that repeated

## The problem

With 30% of the traffic on a few keys of one rank, a phase may take 1.25 times the uniform time. With
no repeats, combining may cost 10%, which is a few instructions an update.

A direct-mapped cache that evicts on every miss was rejected on paper. It pays a lookup and a store
for every update, and it leaks: 16 hot keys in 1,024 slots are evicted by cold ones about once in 30
uses. That is 1% of all traffic, or 60 times a rank's share of the rest at 4,096 ranks.

## The design

A survey merges 1,024 updates in an exact table. Keys that came three times stay, under a hash
multiplier chosen so that none collide, and are never evicted during the next 262,144 updates. If none
stay, those updates only count down. So a hot key travels about once in 263,168 updates, and a key that
turns hot is noticed that late.

## Measured

`relay-bench`, on 32 shared cores with other work running. Time over that of the plain uniform loop:
the median of five runs in turn, and the range. The ranges are wide, and the medians deserve no more
trust than that.

| | 1 x 32 | 8 x 4 | 1 x 4 |
|---|---|---|---|
| Updates a process | 12 million | 6 million | 20 million |
| Plain uniform loop | 0.285 s | 0.252 s | 0.114 s |
| Hot keys, not combined | 1.60 (1.44 to 2.46) | 1.57 (1.11 to 2.72) | 1.81 (1.07 to 2.08) |
| **Hot keys, combined** | 0.99 (0.96 to 1.82) | 1.06 (0.90 to 1.46) | 2.00 (1.78 to 2.56) |
| **Uniform, combined** | 0.88 (0.83 to 1.30) | 1.02 (0.92 to 1.62) | 1.41 (1.02 to 1.75) |
| Hot keys, combined in batches | 1.23 (1.07 to 1.92) | 1.21 (1.06 to 1.65) | 2.76 (2.45 to 3.64) |
| Uniform, combined in batches | 0.90 (0.79 to 1.51) | 1.16 (0.87 to 2.56) | 1.43 (0.89 to 1.95) |

Those runs were on a busy machine, which slowed the plain loop and hid the cost. Repeated at 58d6690 on an
idle one, **both targets are missed with 32 processes too**: at 1 x 32, hot keys took 1.62 (1.34 to 1.76) of
the uniform time, and combining without repeats 1.17 (0.99 to 1.28). At 8 x 4 the medians were 1.51 and
1.34, in runs too uneven to say more. **Both are also missed with 4**, where the plain loop takes under
6 ns an update and the extra work shows. The combined rows also pay for the mailbox, and for counting
merged updates so that they can be verified.

## What failed

- **Batches.** The branch on "is this key hot" can't be predicted, so we tried sorting 256 updates at
  a time without a branch. It was slower, and was taken out.
- **The first version cost 1.12 and 1.19** in two series on 1 x 32 with no repeats, and over 2 on 1 x 4. The
  source file had grown so large that GCC stopped inlining `push`, which then copied an item of unknown
  size. The layer now flattens its calls of `push` and `pull`.
