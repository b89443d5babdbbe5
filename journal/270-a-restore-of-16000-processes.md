# What does a restore cost a large job, however small its state?

**The problem.** On 272 real machines of 16 processes, faad6222 took 25.9 s for a calm resumable phase, 39.2 s if five machines were drained, and 41.0 s if one was destroyed, of which 9.6 s passed before the news.
It took 3.7 s longer to start than a job without a `State`. The figures below are single runs of hosts as namespaces, on four cores of a very busy machine.

| Cause, and how it was found | Change | Gain by itself |
|---|---|---|
| Reading: each inventory and each order carried the manifests, with the map of owners. That is 4 KB for each lost node, so rank 0 sent at least 87 MB in that drain (calculated). | Whoever has the same manifest as the rank before it leaves it out. The choice goes down the tree of the library's collectives, which replace the `State`'s own. | Not timed. It costs two more epochs. |
| Reading: an exchange tried every target before each wait, and receipts go to all. | At most 128 targets at once, in an order of each sender's own. | Not timed. |
| Reading: a phase's commit copied the receipts of its failed attempts. | It leaves them out. | Not timed. |
| Traffic over time: the first restore copied a table of zeros, and a hand-over copied it again, over the three links of the leaver's group. | All that a `State` sends between hosts leaves out zeros. | 24 x 4 at 20 Mbit/s: the hand-over took 2.0 s for 3.4. 112 x 2: the first restore's copies took 0.23 s at 10 Mbit/s, for 4.7 s at 5. **A full table gains nothing.** |
| Survivors began to wire the program's conveyors in the generation of the hand-over. | That generation fails as soon as a leaver has gone, and a failed one makes no pools. | Its burst of connections is gone. From the leaver's exit to the next generation took 0.3 to 0.6 s, and 0.4 s before. |
| The restore after a hand-over committed the half phase. | Only one after a real loss does. | That step took 2.1 s at 24 x 4, and 0.05 to 0.08 s at 112 x 2 afterwards. |

With `RELAY_LOG=info`, rank 0 now says how long each step took.

On eight hosts of two processes at 50 Mbit/s, all this changes little. These are multiples of a calm job, in single runs.

| | A process | A host | Notice | Notice to three | A kill every 2 s: one phase; 100 short ones |
|---|---|---|---|---|---|
| faad6222 | 1.15 | 1.22 | 1.26 | 1.38 | 5.19; 6.10 |
| Now | 1.17 | 1.21 | 1.22 | 1.33 | 4.22; 6.79 |

Side by side on overloaded cores, both versions gave up the one phase after 20 regroups without progress, and took 140 and 146 s for the 100.

## What failed

- **A barrier that the leavers don't come to** was the first way to fail that generation. Among 112 hosts at 10 Mbit/s the next generation then took 4.5 s to form, with a burst in which all agents seemed to call all.
  The leavers had closed their links in an open epoch. I did not trace it further, and a program that calls `leave()` in a phase may still cause it.
- **No commit of the half phase after a first loss either.** A killed process cost the same (23.78 s for 23.70), and a job with a kill every 2 s had only 75 of its 100 phases after 150 s.
  Other jobs shared its cores, so the rule may not have been the cause, but it had no gain to show.
- **Splitting the last round's few slices** among several makers, each for some of the owners, would fit the receipts. It was not built, since `relay-kmer` counts its input inside `make`, and so needs each slice made once in an attempt.

## What is left, in order

1. A `State` has a conveyor of its own, so a loss wires two and a drain three. At 32 x 16 on one host, a job with `--resume` used 49 ms of processor a process, and one without 27 ms. The `State` could borrow a container's.
   That one's largest item, its statistics, and its being tended during other waits are in the way.
2. Rank 0 still gathers an inventory from each process. Planning took 0.2 to 0.6 s for 224 at 10 Mbit/s. Half of the shards listed are empty ones of the receipts.
3. Each receipt travels alone, in a cell of 128 bytes.
4. A drain takes two rulings and two regroups. The goal of 1.1 times a phase needs a single one.
5. `relay-kmer count` without `--updates --resume` treats a leaver as lost. Its buckets are as large as the traffic that made them, and would all leave by one link. To hand them over would save reading the input again.
