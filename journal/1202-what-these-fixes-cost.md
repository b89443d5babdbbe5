# What do the fixes since 40e7e104 cost?

**Method.** Release builds of 40e7e104 and 02f5f648 ran in turn, four times each, on one virtual machine of 32 threads that ran nothing else.
Its host had other tenants, and the last column is how long its processors waited in each run. Every run verified, and all histograms were the same.

    relay run -n 32 relay-bench --items 150000000
    relay run -n 4096 --emulate-nodes 256 relay-bench --items 500000
    scripts/simulate-reads 20000000 > reads.fa; relay run -n 32 relay-kmer count -k 31 --histo h.txt --force reads.fa

| | 1 x 32, million updates a second | 256 x 16 | `relay-kmer`, seconds, the middle of three | Waited, seconds |
|---|---|---|---|---|
| 40e7e104 | 2,757; 1,521; 2,213; 2,904 | 457; 385; 447; 441 | 0.46; 0.51; 0.49; 0.50 | 1; 85; 20; 34 |
| 02f5f648 | 2,529; 2,362; 2,262; 2,336 | 443; 397; 445; 394 | 0.58; 0.59; 0.52; 0.95 | 3; 42; 13; 109 |
| Ratio of the medians | 0.95 | 0.95 | 1.19 | |

The rates lie within the noise, and agree with [the cost of the check for two threads](bugs/951-two-threads-in-a-plain-conveyor.md).

**The count** was slower in every run, and `perf` shows two causes, both in the step that reads.

- The sum over all letters that finds [repeated reads](bugs/931-same-reads-in-two-forms.md) was the first guess. The whole function that holds it takes only 2.4% of the time.
- GCC no longer inlined `push`, `pull` and `home_of` in the loop, which had 43 calls of them in its various forms. The file had used up the growth that GCC allows, most likely when
  [the fix for large buckets](bugs/928-large-buckets.md) doubled those forms. With `--param=inline-unit-growth=200` for that file it has no such call. That was tried and not kept, since it is only for speed.

| `relay-kmer count -n 1 -k 31` of `simulate-reads 2000000` | 40e7e104 | As it is | With that flag |
|---|---|---|---|
| Seconds of user time on a busy machine, the median of 15 | 0.661 | 0.757 | 0.722 |

The rest was not traced, and the run on 32 processes was not repeated.

**Later fixes.** The first two commands together took 20.9, 21.5 and 19.5 s at deb916ca, in turn with 29.6, 20.1 and 19.2 s at 40e7e104. That is 1.04 times as long by the medians, and within the noise.

## All the fixes together

40e7e104 and e8353a65 ran in turn, three times each, on one Zen 3 machine. Its processors waited 34, 28 and 1 s in the old build's runs, and 13, 2 and 2 s in the new one's.
[current.txt](../bench/results/current.txt) has every run of the fifteen cases, and the manual's table is made from it.

| | Rate over that of 40e7e104, by the medians |
|---|---|
| 1 x 32 | 0.91, and lower in every run |
| 1 x 32 with a hot target | 0.74 |
| 8 x 4, three kinds of traffic | 0.89 to 0.94 |
| 256 x 16, three kinds of traffic | 1.01 to 1.06 |
| `relay-kmer count` and `unitigs --clean` of the reads above, with equal output | 0.96 and 0.98 |

The loss is largest where one process's `pull` is the limit. The check for two threads is the likely cause, but that was not traced.

**Through a silent host.** `bench/silent-host build/bin` ran in turn at 40e7e104 and at 1ed929b2. These are seconds for the whole job, which verified each time.

| | Calm | One of four hosts falls silent | ... with `--short-timeout 8` |
|---|---|---|---|
| 40e7e104 | 3.1, 3.3, 3.1 | 17.9, 18.4, 18.0 | 17.6, 17.4, 18.4 |
| 1ed929b2 | 3.2, 3.3, 3.4 | 40.6, 39.9, 39.0 | 17.5, 17.6, 16.8 |

So a dead host costs 22 s more, which is the price of [outlasting every cut that the guarantees name](bugs/950-early-drops-by-default.md).
