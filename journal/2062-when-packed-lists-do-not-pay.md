# Lists unpack themselves once packing a few appends has cost as much

## The problem

[Packed lists](1850-lists-in-runs.md) made a program of many tiny phases that each end in a read three times as slow as at 08f545a7. A read packs what has been appended,
which is a run of five rows in each of 1,024 lanes, with its merges and a search of the older runs for each key. That is about 1 µs an append.

## The options

| Option | Verdict |
|---|---|
| A read joins the runs with the vectors | Another thread's `find()` unpacks into those vectors meanwhile, so every read would need the lock. `size()` would have to know which keys it has counted |
| One small run for all lanes, dealt out when it is large | About 0.5 µs an append by our estimate, which is still twice the vectors' cost. Not built |
| **Count what packing vectors has cost, and unpack when that exceeds the cost of unpacking** | Chosen. It pays at most about twice the unpacking, once |

Appends that go from the log into runs are credited, so a program of large phases stays packed. A part that has been committed never unpacks itself, since its commits would then compare all lists.
The commit's own calls never unpack either: one that did so between `is_packed()` and `runs()` would save nothing.

## What was measured

CPU seconds of one process on a busy Xeon. Each is one run.

| Program | 08f545a7 | Before | Now |
|---|---|---|---|
| 5.6 million appends to 2 million keys, then 1,000 phases of 5,600, each with `size()` | 1.92 | 6.45 | 2.37 |
| The same, each with a gather of 100 keys | 1.79 | 6.56 | 2.27 |

Three later pairs in turn gave 1.14 to 1.21 times the time of 08f545a7 for the first, and 1.08 to 1.38 for the second.
