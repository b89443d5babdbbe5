# Which floors of the owner's side hold?

## What was measured

`relay-phase` of 08f545a7 and of afbe45ef ran in turn, three times, with a process on each emulated node and a thread for each. All runs verified. Figures are ns an update.
The EPYC is a quiet virtual Zen 3 of 32 threads, with AVX2, and had a round of warming up. The Xeon has AVX-512, and its other 28 threads were busy.

| | 08f545a7 | Now | Ratio of the medians | Floor |
|---|---|---|---|---|
| Counts, EPYC, 16 x 1 | 45.3, 44.6, 43.2 | 38.8, 38.7, 39.4 | **1.15** | 1.3 |
| ... 8 x 1 | 30.7, 32.4, 35.4 | 32.2, 24.6, 27.4 | **1.18** | |
| ... Xeon, 4 x 1 | 37.9, 40.7, 43.3 | 31.9, 29.1, 30.3 | 1.34 | |
| A struct, EPYC, 16 x 1 | 63.0, 59.5, 61.1 | 56.2, 44.7, 41.9 | **1.37** | 1.4 |
| ... 8 x 1 | 42.5, 42.2, 42.7 | 37.1, 32.1, 32.1 | **1.32** | |
| ... Xeon, 4 x 1 | 49.1, 48.8, 48.6 | 36.4, 37.1, 34.4 | **1.34** | |
| No table, EPYC, 16 x 1 | 27.9, 30.5, 29.2 | **19.9, 16.0, 20.4** | 1.47 | 16 ns |
| ... 8 x 1 | 15.7, 16.2, 16.7 | 14.2, 14.1, 13.8 | 1.14 | |
| ... Xeon, 4 x 1 | 18.0, 17.1, 16.5 | 13.3, 13.1, 13.2 | 1.30 | |

**Counts meet their floor only on the Xeon, where one pair of three misses it. A struct misses it everywhere, and so does an item without a table at 16 x 1.**
On the Xeon, 5192013e ran in the same turns: counts took 30.2, 31.8 and 33.3 ns, a struct 36.1, 38.1 and 35.4, and no table 13.3, 11.7 and 13.1.
So [the last changes](2281-places-before-stores.md) gain a count about 4%, which is within the noise of whole jobs, and the others nothing. That an item takes 20 ns and not the 24 of entry 1820 is not their doing.

Against 5192013e on the Xeon, `relay-kmer count` took 0.42 to 0.46 s for 0.45 to 0.49, with the same spectrum. [Entry 2280](2280-records-of-doubles.md) has tables of 10,000 keys.

The other floors were not timed again here:

| | Last measured | Floor | Entry |
|---|---|---|---|
| Appends: two phases with their commits | 2.51 times as fast, in 0.53 of the memory. Two pairs of four miss it | 2.5, in 0.7 | 2261 |
| Runs of k-mers, kept and resumable, over the form by hand | **2.3** times as long | 1.4 | [2061](2061-the-floors-of-the-tables.md) |
| The pipeline, through a kill in each stage | **2.5** times as fast | 4 | [2081](2081-the-pipeline-files-runs.md) |

## The designs that were built and timed for each missed floor

| Floor | Designs |
|---|---|
| Counts | A log that is applied with a vector search, and in it lines that bypass the cache, and other numbers of lanes ([1851](1851-one-path-for-updates.md)). An intake that hashes with vectors ([2060](2060-counts-pass-through-one-intake.md)). Pushes in groups, and a log of three passes (2281). |
| A struct | The log for any operation, and no log with prefetches further ahead (1851). A search that looks at one line first (2061). The log of three passes (2281). |
| No table | One design, which was tuned: widening in groups, pushes without a table of routes, and deliveries that keep sums in registers ([1820](1820-what-an-item-costs-before-any-table.md)). [Turns and shares](1800-turns-and-shares.md) replaced requests for credit, and were timed at 16 x 1, but were not built for this floor. |
| Runs of k-mers | A handler that calls `update()`, and one that calls `update_here()` ([1832](1832-work-at-the-owner.md)). Only the second was timed when kept and resumable. The example pipeline keeps the runs themselves, but was not timed against the form by hand. |
| The pipeline | One design, which files runs in lists (2081), before and after [lists came back packed](2083-lists-come-back-packed.md). |

Nothing was done about the two minimizers of a sender, or the check of placement. By the sums in entry 2061, both together would not reach that floor.
