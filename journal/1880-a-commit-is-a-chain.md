# A commit is a chain of pieces, and its changes are found by comparing

## The problem

A commit packed and sent every container, twice packed if it was large. Two programs that build a table and then change a little of it took over
four times as long with a `State`. Changes travelled as differences of bytes ([131](131-copies-of-what-changed.md)), which one insertion spoils for a
whole shard of a hash map, and a directory got everything each time. A shard had four ways to travel.

## The design

- **A piece** is what one commit adds for one container: 16 shards in each process, with copies or parity of their own. A container is a chain of
  up to six, of which the first is whole. The manifest lists the pieces where it listed containers, so the census, the repair and the hand-over did
  not change. Two commits in memory share their bytes.
- **Changes are found by comparing** each part with this process's own shards of the chain. No write can escape that, and an update pays nothing.
  A list that has only grown gives just its new elements.
- **Merging needs no code.** The comparison can be made against any prefix of the chain, and its result replaces the rest. `chain.cpp` has the rules.
- **One sum over the job** decides for each container: no piece, changes, or a whole piece. A container that is empty everywhere has no piece at all.
- **A restore deals one depth in each epoch,** since a later piece overrides an earlier one that another process may deal. The first commit after a
  restore is whole: that is also what frees the survivors of what the lost held.
- **On disk, a folder has hard links** to the files of the pieces that it keeps. So each folder is whole, a backup is still one folder, and the rule
  for deleting is still that older folders go under the current claim. A file is linked only if half of it is needed, and if its size and time are
  as they were written. Otherwise, or without links, its pieces are written again from memory.
- **Parity takes one epoch** in place of two and a barrier. A holder knows its rows from the placement, swaps each round as soon as it is complete,
  and does not finish the epoch until its rows are in its store.
- A shard is packed once, unless old and new together would exceed the room of one plain commit. Only then is it packed again after the old is freed.

## Options for finding changes

| Option | Verdict |
|---|---|
| Marks set by updates | A kept pointer or a NumPy view escapes them, and each update pays. Not built. |
| Protected or soft-dirty pages | A random 1% of the entries touches nearly every page. Not built. |
| A 64-bit fingerprint for every 8 slots | One pass over the table, which took 3.7 ns a key. But it sends 5% for 1%, can't name an erased key, and is only almost sure. Not built. |
| A plain copy in the table's order | About 8 ns a key (calculated), for 16 bytes a key where the pieces take 6. Not built. |
| Looking the committed keys up | Built. Exact, and independent of how the table has moved its entries. |

## What it gains

`relay-phase --updates 20e6 --phases 11 --later-share 0.01`, 16 processes on 16 emulated nodes, on an idle AMD EPYC with 32 cores. Medians of three runs in turn,
08f545a7 against a79d9bd4. The newer commit also has faster tables, so the first row is the fair base for the second.

| | Count | Struct | Append |
|---|---|---|---|
| The job without a `State`, s | 1.10, 1.03 | 1.38, 1.20 | 2.36, 1.52 |
| With one, s | 1.94, 1.43 | 2.95, 1.89 | 13.99, 2.28 |
| The first commit, s | 0.080, 0.085 | 0.147, 0.154 | 0.92, 0.63 |
| A later one, s | 0.079, 0.032 | 0.139, 0.052 | 1.07, 0.014 |
| The first commit, MB sent | 349, 150 | 610, 259 | 3,205, 1,550 |
| A later one, MB sent | 359, 3.4 | 627, 6.3 | 3,372, 24.6 |
| Peak memory with a `State`, MB | 105, 75 | 148, 123 | 738, 580 |
| And without, MB | 70, 68 | 89, 119 | 486, 490 |

So a commit after a change of 1% sends 0.016 to 0.024 of a full one, merges included. Ten commits reach no compaction. With those, the rules give under 0.05
for a table of counts and under 0.1 for random bits (`tests/unit/state/chain_test.cpp`).

**The goals in time are missed for maps over loopback.** A later commit takes 0.34 to 0.38 of a full one, where 0.2 was asked, and the job is 1.4 and 1.6 times as fast, where 2.2 was.
Lists meet both. On links of 40 Mbit/s, with 16 hosts on three busy cores, a full commit of 270,000 counts each took 2.0 s before, and takes 0.85 s now. A later one takes 0.2 s,
nearly all of it processor time.

On 256 real machines of 16 processes, uncapped, a full commit sent 28 MB a node in 2.6 s, where 08f545a7 had sent 128 MB in 16.2 s. Those are single runs,
and each waited for its slowest machine. An empty first restore took 0.8 to 1.4 s, against 1.2 to 2.8 s. Since then it has gone from 10 epochs to 6.

### The comparison, step by step

Nanoseconds for each of 5 million counts, on a busy Intel machine. Reading the table once takes 3.7, which is the roofline for any design that can't miss a write.

| | ns |
|---|---|
| Look up each key behind a ring of prefetches, and then scan for new ones | 38 |
| Scan each segment when it is first met, and look up in batches | 32 |
| One fused loop without branches | No gain: it waits for the buckets |
| Hints, two bytes an entry, of where each was last time | 23, but 42 the first time |
| Without the prefetch beside the hints | 25 |
| Columns expanded with AVX2 | 21. For a struct of 20 bytes, from 44 to 38 |

My first guess for the whole was 10. What is left is expanding (5.5), the scan, and visiting slots in the order of another hash. That order saves a byte a key on the wire.

### What it costs

- **Random bits that change by 5 to 10% in each commit** are saved whole every other time, since their chain may grow by only an eighth. The differences of bytes
  that this replaces sent less for such an array. A longer chain would take more memory than before.
- For such data the peak can still be 1.55 S on 16 nodes, where it was 1.5 S (calculated).
- A pipeline's commit that emptied a large map and filled a small one took 0.10 s in place of 0.02. That was not traced.
- Rank 0 plans for each piece as for a container. For a lost node among 256 of 16 processes, it gathers 4.2 MB and computes for 0.25 s with one piece, and 25 MB and 1.5 s with six.
- A flipped bit in a linked file stays until its piece is replaced, where each commit used to write it afresh. A restore that needs the file still refuses it.

## What the simulator found

Both are older than this change, and showed once the steps had shifted.

- Newcomers that were alone ended the job if a rank 0 that had been left behind made its claim between their look and their rename. They now look again.
- A first state was renamed and emptied without a sync in between, so a power cut could leave it published without its files.

## What to do next

1. **Take rank 0 out of the plan.** Groups of 15 nodes share no stripe, so each could plan its own repair. Most of the 4.2 MB describes stripes that have lost nothing.
2. **A repair does not get cheaper as the job grows.** A lost node's shards are rebuilt from 11 or 12 blocks each within its group, which costs each member about one commit.
   Groups of 30 would halve that. Among 256 nodes, four random losses would then share a group with odds of about 1.2e-3 in place of 1.3e-4 (calculated). It was left as it is.
3. **Let a chain outlive a restore.** Its records name keys, so only the comparison needs a base that is cut for the new owners.
4. **Leaving.** `FrozenBytes` can be sent to an heir at any time, since nothing changes them, and a piece keeps its serial and container from one commit to the next. Its shards' numbers do not.
