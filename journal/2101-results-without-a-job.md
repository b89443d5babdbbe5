# A container is read without a job, by sizes alone

**The problem.** The only way to a commit was a restore. That needs a job, and every container and value with the same types in the same order, and it takes over the directory.
Python was refused the commit of a C++ program with one map, because a Python `State` has a value of its own.

**The design.** One reader serves C++, Python and `relay inspect`. It gets shards from `state::Directory`, and sections from `for_each_section`, as a restore does, so checksums, old manifests and the code of columns exist once.
It knows a record only by three numbers: the bytes of a key, those of an element, and how deep lists are nested. C++ takes them from its types, and the others from the commit's description.

A part is what one rank saved. Its chain has the same keys throughout, since a restore starts every chain afresh.

| Option | What speaks against it |
|---|---|
| Restore into a real container, in a job of one | It holds the whole table. Python and `relay inspect` would need an instantiation for every type. |
| A shard as the part | A change is in whichever shard has its slot now, so the shards of a chain don't match. |
| Export to Parquet or HDF5 | A second copy of terabytes, and a large dependency. With NumPy arrays that is a few lines for the user. |

**Refused by default.** Half a phase has some of a phase's updates, and nothing in the numbers shows that. Formats 1 and 2 have one label for all types together, so one container's can't be checked. Each has an option.

**Names** follow all else in a manifest of format 5. A name also counts as a label. Unlike a label it may not change between jobs, since a reader would then take one container for another.

## Figures

Two parts. A map of 20 million counts, 20 million elements in 5 million lists, and an array of 20 million. The chain has three more phases that each change 3%.
Seconds on one thread, with files in the page cache, on a machine that was building other things. Three runs.

| | Map | Lists | Array |
|---|---|---|---|
| One piece, C++ | 0.73, 0.83, 0.79 | 1.01, 1.15, 1.11 | 0.49, 0.49, 0.47 |
| One piece, Python | 0.40, 0.55, 0.42 | 0.63, 0.68, 0.57 | 0.26, 0.27, 0.19 |
| A chain, C++, first version | 8.8, 9.0, 9.6 | 3.2, 3.9, 3.7 | 7.0, 8.8, 8.0 |
| A chain, C++ | 2.2, 2.2, 1.9 | 1.6, 1.6, 1.7 | 1.8, 1.7, 1.6 |
| A chain, Python | 2.1, 2.1, 2.0 | 1.2, 1.2, 1.0 | 1.5, 1.3, 1.1 |

A restore of all three by two processes took 2.1 s and 2.4 s, and `relay inspect` on two threads 0.7 s and 2.4 s, in one run each.

Only the changes are indexed, and each entry of the first piece is looked up there. The first version waited for memory up to three times for each.
Tags in the slots, searches in batches and copies of unchanged runs came together, so their shares are not known. C++ is slower than Python because it copies each part once more, into vectors.
