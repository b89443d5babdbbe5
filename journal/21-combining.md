# Combining: survey briefly, then look only for the keys that repeated

## The problem

With 30% of the traffic on a few keys of one rank, a phase may take 1.25 times the uniform time. With
no repeats, combining may cost 10%, which is a few instructions an update.

A direct-mapped cache that evicts on every miss was rejected on paper. It pays a lookup and a store
for every update, and it leaks: 16 hot keys in 1,024 slots are evicted by cold ones about once in 30
uses. That is 1% of all traffic, or 60 times a rank's share of the rest at 4,096 ranks.

## The design

A survey merges 1,024 updates in an exact table, or up to 4,096 while many keys have come just twice.
Up to 255 keys that came three times get a seat for the next 262,144 updates. If none do, those updates
only count down. A lookup reads one byte of a 4 KiB table, which is zero for nearly every cold key, and
branches on it. Every 4,096 updates the hits are counted, and if they are under half of what the survey
promised, the next survey starts at once.

## Designs for the lookup

The branch on "is this key hot" is mispredicted about three times in ten, so most of these avoid it.
`relay-bench --pattern hot-keys --combine` at 1 x 32, 30 million updates a process, on an idle AMD EPYC
(Zen 3) machine with 32 hardware threads. Time over that of the plain uniform loop, which took 0.37 to
0.40 s: the median of 5 to 11 runs in turn, and the range. Every run had a fresh seed and was verified.
Each series had a machine of its own, so compare only within a column. The number after a commit is
its `RELAY_COMBINER`.

| Design | Commit | Series 1 | Series 2 | Series 3 | Series 4 |
|---|---|---|---|---|---|
| Not combined | | 2.31 | 2.37 | 2.70 | |
| The first: a branch, slots of 48 KiB | cdb58f2 | 1.33 (1.19 to 1.38) | | 1.49 (1.00 to 1.74) | |
| A branch, a table of bytes | 3622361, 1 | 1.39 (1.19 to 1.41) | | | |
| Merge and push both, advance conditionally | 3622361, 2 | 1.36 (1.14 to 1.36) | | | |
| Batches of 256, split into two lists | 3622361, 3 | 1.36 (1.22 to 1.43) | | | |
| Batches, split by a mask of bits | 3622361, 4 | 1.32 (1.17 to 1.43) | | | |
| Batches, cold updates moved up in place | 3622361, 5 | 1.30 (1.14 to 1.30) | 1.23 (1.13 to 1.33) | | |
| A branch, with cheaper counters | b04c766 | | 1.26 (1.19 to 1.38) | | |
| **The same, settled after one load** | 97c2c14 | | | **1.40 (1.00 to 1.53)** | **1.27 (1.19 to 1.31)** |
| Leaner batches of 128, by a mask | a0ea451, 8 | | | | 1.34 (1.28 to 1.39) |
| Leaner batches of 128, filled from both ends | a0ea451, 9 | | | | 1.34 (1.24 to 1.37) |

**The target is missed here**, and no design met it in every series. The designs differ by less than
the machines do: in series 3 the first design and the last took 0.511 and 0.514 s. Our guess that the
mispredictions were the cost was wrong, or half right: avoiding them costs about as much. The machine
has no performance counters, so we read the compiled loops instead of profiling them.

The branch was kept because it is the simplest, holds back no cold updates, and was fastest in an
`Array`: with 16 hot keys in series 1 it took 0.063 s, design 2 took 0.066 s, and the batches 0.072 to
0.080 s.

Part of the miss is the benchmark's. Making a hot-keys update and finding its owner takes about 14 more
instructions than a uniform one, and that is timed. With a cheaper generator of the same traffic,
series 3 gave 1.23 (0.97 to 1.45) in place of 1.40. The benchmark was left as it is. The combined runs
also pay for a mailbox, and for counting merged updates so that they can be verified.

## The chosen design on other shapes

| `relay-bench` | 1 x 32 | 8 x 4 | 1 x 4 |
|---|---|---|---|
| Hot keys, not combined | 2.70 (1.84 to 2.96) | 1.83 (1.81 to 2.23), at b04c766 | 1.25 (0.98 to 1.40) |
| Hot keys, combined | 1.27 and 1.40 | 0.80 (0.78 to 0.89) | 1.60 and 1.75 |
| Uniform, combined | 1.05 (0.89 to 1.19) | 0.97 (0.91 to 1.09) | 1.19 (0.98 to 1.26) |

With 4 processes both targets are missed, and combining is slower than sending everything.

## Through the containers

`relay-updates-cost --part combining` makes its 4 million keys a process before the clock starts, so
all kinds cost the same to make. Seconds without and with combining, medians of 3 or 5. The last column
is the first design's time over that without combining, at 1 x 32 in series 1.

| Keys | 1 x 32 | 8 x 4 | Ratio at 1 x 32 | First design |
|---|---|---|---|---|
| `Array`, uniform | 0.064, 0.064 | 0.135, 0.138 | 1.04 | 1.04 |
| 30% on 1 key | 0.153, 0.059 | 0.349, 0.110 | 0.38 | 0.38 |
| on 16 of one rank | 0.142, 0.059 | 0.341, 0.107 | 0.42 | 0.46 |
| on 200 | 0.142, 0.062 | 0.345, 0.154 | 0.44 | 0.88 |
| on 2,000 | 0.172, 0.172 | 0.310, 0.337 | 1.00 | 1.02 |
| on 16 that change every 100,000 updates | 0.132, 0.062 | 0.326, 0.119 | 0.47 | 0.89 |
| Zipf | 0.066, 0.061 | 0.184, 0.115 | 0.91 | 0.88 |
| `HashMap` that keeps the largest, uniform | 0.121, 0.125 | 0.276, 0.265 | 1.03 | 0.94 |
| 30% on 1 key | 0.368, 0.115 | 0.652, 0.197 | 0.32 | 0.40 |
| Zipf | 0.110, 0.085 | 0.226, 0.148 | 0.80 | 0.90 |

The gain over the first design is in the longer survey (200 keys) and the early one (changing keys).

## What failed

- **Design 2 failed verification at 8 x 4**, every time. The likely cause: a push that keeps nothing can
  leave a window open and empty, and the porter then drains the link under it. No real push does that.
- **SIMD was not built.** The lookup is a gather, and this processor has no AVX-512.
- **Timing on a busy machine** slowed the plain loop and hid the cost: the first design seemed to take
  0.99 of the uniform time. An idle one gave 1.62, and 1.17 without repeats, at 58d6690.
- **The first version cost 1.12 and 1.19** in two series on 1 x 32 with no repeats, and over 2 on 1 x 4. The
  source file had grown so large that GCC stopped inlining `push`, which then copied an item of unknown
  size. The layer now flattens its calls of `push` and `pull`.
