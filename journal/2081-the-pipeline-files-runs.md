# The example pipeline files runs, and counts them list by list

## The problem

A new user's pipeline sent one update for each k-mer, twice: to count it, and to offer its read's number. Its table held 32 million k-mers, of which 22 million were errors.
Its contigs were walks, one message a step, so the longest took 320,000 round trips.

## The decision

`examples/assembly/` appends runs of k-mers to their minimizer's list, which a `State` keeps. The later stages read those lists, so nothing is sent again and no error enters a large table.
Contigs come from `Paths`, which joins a process's own nodes first and gives the rest to `relay-kmer`'s list contraction.

| Option for `Paths` | Verdict |
|---|---|
| Publish the contraction as it is, with ends named by rank and index | Each user would write the matching of ends and the local joining, which are most of the work |
| Publish `compact()`, on segments of DNA | Its edges are all overlaps, so counted extensions would have no effect |
| An edge has a number, which both ends give | A third end with that number would give an answer that depends on the job's size |
| **A node names its neighbours, and two that name each other are joined** | Chosen |

## What was measured

A genome of 10 million bases, read 20 deep: 160 million k-mers, and 137 million read numbers. Three emulated nodes had a core each, on a machine that was busy with other work.
The first pipeline ran on commit 08f545a7, and made its reads in memory, where the example parses 213 MB of FASTA. Both were built with `-O3`, and gave the serial checksums of the graph and the lists.

| Seconds, in turn | The first pipeline | The example | Times as fast |
|---|---|---|---|
| Calm | 37.4, 36.5 | 7.7, 8.1 | 4.7 |
| A kill in each stage | 60.2, 58.5, 61.0 | 19.1, 25.4, 23.8 | 2.5 |

**The floor was 4 times through the kills, and it was missed.** The example was killed half way through each stage, and the first pipeline at fixed times, which cost its longest stage only a tenth.
Of the 16 s that the kills cost the example, 4 are lost work, and 5 are dealing and saving in restores. The rest is regrouping, dropping the containers, and the full commit that follows each restore.
Every process loads all its parts again, although a survivor's lists of runs and of read numbers have not changed since their commit. Leaving those in place is what would help most.

| Tried | Effect |
|---|---|
| `Paths` keeps many cache misses under way, on huge pages | Its local joining fell from 3.8 to 1.4 s of CPU |
| [Lists come back packed](2083-lists-come-back-packed.md) | With the kills, from 32 to 23 s |
| `-march=native` | Nothing that showed above the noise |
| Counting and listing in one stage | Not built. It would spare one pass of 1.4 s and one restore, and so not reach the floor either |

`relay-kmer` is as fast as before its parts were moved. On the same reads, the medians of five runs in turn were 1.18 s before and 1.00 s after for `count`, and 2.30 and 2.33 s for `unitigs --clean`.
