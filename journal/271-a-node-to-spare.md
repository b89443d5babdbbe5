# Stripes leave a node to spare, also in a job of eight

**The problem.** [Eight nodes](133-a-code-for-large-parts.md) had stripes of six shards and two rows. A lost node's blocks then had nowhere to go and became copies, for a peak of 3.34 times the table.
A lost process's blocks could go only to its neighbour, over one link.

## Memory

The largest peak, as in that entry: arrays of 64 MB a process, less the same job with a tiny array. Each row adds to those above it.

| | Calm | A node is lost for good |
|---|---|---|
| Six and two, from that entry | 2.83 | 3.34 |
| Five and two | 2.98 | 3.11 |
| Each stripe takes the nodes that are furthest behind, and ties go by a hash | 2.99 | 3.10 |
| An array is sent from where it lies | 2.90 | 3.09 |
| **A spare buffer that has to grow frees others** | **2.93** | **2.94** |
| The same with 256 MB | 2.96 | 2.96 |

I twice blamed the wrong moment. After a loss the peak was not in the exchange, but afterwards, when sixteen reused buffers each grew by a seventh beside those that were left over.
The even stripes stay, since the old rule gave 29 nodes between 30 and 47 rows each (calculated).

A replacement then made it 3.13: its predecessor's blocks went to the spare nodes, whose tables had not grown. Heirs that hold nothing now come first.
So with `--restart` the repair is again bound by one link.

Eight nodes pay with a fifth more parity. A job of seven or fewer still exceeds 3 after a loss.

### The peak depended on timing

The test with a replacement once gave 3.06 under load. The floor is 2.875: the table, its copy, and twice seven blocks of parity. Reading the peak after each step showed three things on top of it.

| Cause | Change |
|---|---|
| Sparse sums are tiny on the wire, so no full link holds back a holder that is ahead. Each displaced a whole piece at its slower partner. | Displaced sums wait without their zeros. |
| A rebuilder summed a lost shard twice, for its heir and for itself, and then sent itself a third copy. With one input far ahead, the repair came within 6 MB of the limit. | Each block is summed once, in the buffer that keeps it. |
| The heap kept up to 5 MB that the restore had freed, on top of every later commit. | A restore that has dealt out a megabyte trims the heap. |

| Two cores of a very busy machine | Calm | Calm, beside busy loops | With a replacement |
|---|---|---|---|
| Before, 12 runs | 2.898 to 2.955 | 2.894 to 2.944 | 2.929 to 2.970 |
| After, 8 to 12 runs | 2.885 to 2.891 | 2.886 to 2.891 | 2.887 to 2.891 |

Ten more runs beside busy loops gave at most 2.893 when calm, 2.891 with a replacement, and 2.870 without one, which had been up to 2.935.
Only the first change bears on a calm job. The other two were not measured apart, and I never saw the 3.06 again.
Dense sums can still pile up at a slow holder, to at most half of its parity (calculated). To stop that, holders would have to tell each other how far they are.

## Time

Eight hosts of two processes at 50 Mbit/s, two phases, an array of 384 MB, and a process killed after 21 s. Single runs on a very busy machine, all with right tables.

| Seconds | Calm | With `keeps_owners`: the restore; the job | Without: the restore; the job |
|---|---|---|---|
| faad6222 | 33.8 | 8.1; 48.3 | 20.3; 59.7 |
| A spare node, no zeros in a repair, and no place sent with each element | 34.6 | 4.4; 43.9 | 13.4; 53.3 |
| Even stripes, and sent in place | 34.0 | 4.0; 41.9 | |

The first three were not timed apart. Kills after 18, 21, 24 and 29 s made the job 1.24, 1.23, 1.26 and 1.30 times as long, and a later build 1.26 after 21 s and 1.37 after 32 s. **The aim of 1.2 is missed.**

## What is left, in order

1. The commit after a loss travels whole, and takes 9.3 s where one of changes takes about 6.5. To send changes, an array's shards would have to keep their bytes in place as they grow, and stripes their seats.
   Stripes that stay narrow would cost the memory that was just won.
2. A kill inside a commit repeats that commit, so 1.2 is out of reach there by this route.
3. The restores of `HashMap` and `KeyedLists`, and a [calm resumable phase](134-what-resuming-costs-a-calm-phase.md), were not changed.
