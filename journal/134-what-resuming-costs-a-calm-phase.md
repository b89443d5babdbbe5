# A resumable phase tallies in a loop of its own

**The problem.** At 16 x 16, a calm phase took 1.13 and 1.14 times as long with `--resume`, on a quiet Zen 3.

I had blamed the digest's two multiplications. A profile of 64 processes on three cores had 77% of the loop's samples on the addition to the table. Processes that share a core push each other's
512 KiB out of its cache, and with 40 instructions an update, few of those misses overlap. The loop took twice the time of the plain one.

**The change.** One loop counts and digests a batch, and prefetches a small array's elements. The batch is then applied like any other. So counts and appends may now wait for their segment
in a resumable phase too, which was not timed. A cheaper digest was not tried: half phases on disk depend on it.

**What it gains.** In the series in which the host did not take the processors away, the ratio was 1.02 and 1.11 with 10 million updates a process, and 1.04 and 1.09 with 16 million.
In disturbed series it lay between 0.61 and 1.12. So about half of the cost is gone, and the aim of 1.05 is not shown.

**What is left.** Four rounds each wait for their slowest process, and a commit now has three epochs even if no part is large. Neither was timed apart.
