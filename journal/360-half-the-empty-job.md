# Why does an empty job of 4,096 processes still take over half of its old time?

[Entry 300](300-what-a-start-costs.md) got it to 0.58 of bba8e21, and blamed small pages and planning for the rest. Lanes have since become the default.
**The goal of a half is still missed, and by more: the median is 0.70.** These are from a Zen 3 of 32 cores that ran nothing else, in turn, and all verified.
The host was busy during the first of each row.

| 256 x 16 | Seconds | In the kernel | In user code |
|---|---|---|---|
| bba8e21 | 21.5, 15.1, 14.6 | 458, 289, 284 | 118, 108, 105 |
| Now | 11.3, 10.7, 10.0 | 171, 157, 156 | 62, 58, 57 |
| Now, and the collectives map their neighbours' pages on demand | 10.9, 10.3, 10.5 | 171, 157, 150 | 61, 59, 56 |

The last row is within the noise, so it was reverted. It is in 4b2dbe8e.

## Planning

The planner now skips partitions whose groups are too narrow for any grid, and `LinkCount` has no `bool`. The fingerprints of eight shapes did not change.
These are the best of 30 on a shared Intel machine. The run with only the first change was too noisy to tell the two apart.

| Milliseconds for a plan | 256 x 16 | 500 x 16 | 1,000 x 16 | 1,000 x 128 |
|---|---|---|---|---|
| Before | 0.99 | 1.18 | 2.45 | 37 |
| After | 0.82 | 0.77 | 1.43 | 29 |

## The wrong guess

We looked for processor time, in a profile from three cores. But **on 32 cores the machine is idle for 31% of the job.** Sampled four times a second,
it is about 60% idle for the first 1.5 s, in which the launcher forks. Twice more it is as idle for 1.5 s, each time just before a busy second.

Those two look like the making of the second and third conveyors' memory. A guess, which was not tested: `MADV_COLLAPSE` calls `lru_add_drain_all`,
so all 4,096 processes pass one mutex in turn. If so, a real node of 16 processes does not pay it.

## What is left

1. Sample `/proc/*/wchan` in those idle stretches, on 32 quiet cores. If the guess holds, keep small pages where hundreds of processes share a kernel, or at least for the collectives.
   That must be weighed against the phase's speed.
2. The launcher forks one child at a time, in 0.9 s of its own processor time. A third of that copies its address space, and a sixth its descriptors.
