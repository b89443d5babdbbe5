# Lists lie in runs, and become vectors only for those who ask

## The problem, and the roofline

An append to `KeyedLists` took 81 to 100 ns in the table alone, where a count took 18 to 20. [Lists grow once](145-lists-grow-once.md) had left the allocator,
and a commit read every list from a place of its own. But programs know lists as `std::vector`, and must keep working.

One core of the Intel machine below reads a line from memory in 5.7 ns, and gets fresh huge pages at 6.4 GB/s. A record of 16 bytes is written and read, its element is written about
one and a half times, and 20 bytes an update are fresh memory. That is about 8 ns (calculated). The instructions, 20 to log a record and 35 to group it, take about as long again.

## The options

| Option | Why not, or why |
|---|---|
| Only a larger log | 1.4 times as fast in a prototype. The allocator and the commit stay. |
| A second container with spans | Every program would have to choose, and the default would stay slow. Not built. |
| Give `for_each` a scratch vector for each list | Its address would not be that of `find()`, and a write would be lost. Not built. |
| Columns of keys, ends and elements | 12 bytes a key for 16, but a second stored form, and one more miss in a lookup. Not built. |
| **Rows in runs, unpacked on demand** | A row is a key, a count and the elements, as commits have always stored a list. |

## The design

- At a lane's turn, its records and its newest runs are grouped by key into one run, with an index of 12 bytes a key. A run is merged until it is twice as large as what follows, so a lane has few.
- A commit *seals* the runs. Later elements stay apart, and are the next piece. Beyond six sealed runs a lane merges those too.
- Appends that don't wait in the log go to vectors as before, and are packed at the next read. So a small table never packs, and a short phase starts no log.
- `find()`, `for_each()`, iterators and erasures unpack the part, for good, so that it can't go back and forth. Other threads may be reading spans meanwhile, so runs that a reader has been given stay until the next update.

## What was measured

The whole: 16 processes on 16 emulated nodes of a quiet 32-core AMD EPYC machine without AVX-512. Each makes 80 million appends to 5 million keys, commits, makes a tenth as many, and commits again. Three runs in turn, all verified.

| Seconds | 08f545a7 | 010aa376 |
|---|---|---|
| First phase | 9.97, 7.90, 8.34 | 4.83, 5.30, 4.90 |
| Its commit | 3.84, 3.38, 3.37 | 2.25, 2.50, 2.45 |
| Second phase | 0.82, 0.78, 0.76 | 0.47, 0.45, 0.47 |
| Its commit | 4.19, 3.64, 3.72 | 0.24, 0.22, 0.23 |
| All | 18.8, 15.7, 16.2 | 7.8, 8.5, 8.1 |
| Peak memory, MB | 2,592 | 1,569 |

**That is 2.0 times as fast, where the floor was 2.5,** in 0.61 of the memory, where the floor was 0.7. The commits' gain is that of chains of pieces and of runs together.
Afterwards a whole commit stopped merging each lane's runs first. In one pair of runs that took it from 2.49 to 1.99 s, which would make 2.1.
Of the 61 ns of an update in the first phase, the table has 22, and a phase without any table takes 24.

The table alone, in CPU nanoseconds an update, on a busy Intel machine. Each line is one pair of runs.

| Change | Before | After |
|---|---|---|
| Runs | 100 | 35 |
| A log of half, once and twice the runs' size | | 48, 45, 35, with peaks of 1,088, 1,246 and 1,455 MB. On the AMD machine, once and twice took 23.6 and 21.8 |
| Fetching an element's place 16 records early | 29.7 | 27.1 |
| Half as many slots in the builder's table | 27.1 | 29.6. On the AMD machine, 21.8 and 20.6 |

From Python, one process took 1.43 CPU seconds for 2.61 to append 30 million elements to 2 million keys, and 0.17 for 0.47 in `local_entries()`.

**What it costs elsewhere,** in CPU seconds of one process. These are the price of not knowing how a program will read.

| Program | 08f545a7 | Now |
|---|---|---|
| 10 million appends to 60,000 keys, read as vectors | 0.93 | 0.56 |
| The same to 1,000 keys, which never pack | 0.32 | 0.33 |
| 5.6 million to 2 million keys, read as vectors | 0.68 | **0.83** |
| 5 million to a key each, read as vectors | 0.89 | **1.44** |
| Two phases of 5.6 million, each with a gather | 2.42 | 2.26 |
| 1,000 phases of 5,600 after a large one, each with `size()` | 2.3 | **6.0**, and 9.6 while keys were counted anew after each merge |

**A wrong guess.** Runs were first merged by the bytes of the new elements alone. Rows of one small element are mostly header, so those were never merged.

## What is left, in order

1. The first commit, at 2 s, is now a quarter of the whole. It copies each row into a section before it codes that, and could code the runs where they lie.
2. A restore loads vectors, which the next phase packs. It could group the rows straight into runs.
3. The log's pages are freed only when all of it is empty. With pages for each group of lanes, the peak would be near 1,050 MB (calculated).
4. A read after a few appends makes a run in each lane. It could join the vectors with the runs instead.
5. `Lists<T>` are still vectors. So are the lists of a process that calls `finish()` before much has arrived, since nothing waits once its conveyor is closed.
6. No test refuses memory to a run, or to the vectors while they are unpacked.
