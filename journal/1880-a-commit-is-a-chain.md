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

## What the simulator found

Both are older than this change, and showed once the steps had shifted.

- Newcomers that were alone ended the job if a rank 0 that had been left behind made its claim between their look and their rename. They now look again.
- A first state was renamed and emptied without a sync in between, so a power cut could leave it published without its files.
