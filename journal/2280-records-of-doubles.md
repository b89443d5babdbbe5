# Why were Python's records of doubles slow?

## The problem

A count with a sum, a minimum and a maximum of doubles ran at [0.69 of C++'s rate](2082-records-in-python.md), where the floor is 0.7.
In a profile, applying it took 40 ns, and 19 in C++. The operation had about 120 scalar instructions: four masks for each word, and then a chain of tests for each double.
The sender spent a third of its time on one load, which spanned two stores that had just put the update together. It also called `__tls_get_addr` for each row.

## What was tried

| Change | Effect |
|---|---|
| The operation inline, on two words at a time and without branches | None on applying. It has nearly as many instructions, and its loads of the argument spanned stores too |
| **A function for records with doubles, on four words with AVX2 or else two, which loads the argument word by word** | With a prefetch of the caller's rows, the whole update from 81 to 67 ns. The two were not timed apart |
| **One check of the thread for as many rows as find room, and an update is copied word by word** | Sending from 13 to 10 ns, and no call for the thread's variable |

A maximum is the minimum of the negated, so one sequence does both. It ignores NaN and tells the zeros apart, as `relay::Min` does.

The copy by words serves C++ too. Single pushes of 32-byte items in `relay-bench`, at 1 x 4, went from 218, 218 and 223 million a second to 313, 320 and 319.

## The result

`bench/python/records.py` against `records.cpp` on three emulated nodes of a busy Xeon, as Python's share of C++'s rate. Each figure is from the medians of three runs in turn, and the small tables had two such rounds.

| | 10,000 keys, 5192013e | Now | 4 million keys, 5192013e | Now |
|---|---|---|---|---|
| Nine counts of 16 bits | 0.78, 0.75 | 0.88, 0.87 | 0.81 | 1.02 |
| **A count and three doubles** | 0.72, 0.69 | **0.92, 0.90** | 0.83 | **0.97** |
| Or of 8 bits | 0.75, 0.87 | 0.94, 0.72 | 0.74 | 0.89 |
| Or of 64 bits | 0.82, 0.75 | 0.81, 0.85 | 0.78 | 0.85 |
| Lists of 6 bytes | 0.82, 0.89 | 0.84, 0.88 | 0.84 | 0.93 |
| Lists of 16 bytes | 1.02, 0.96 | 0.97, 1.02 | 0.92 | 1.06 |
| Counts by keys of 20 bytes | 0.85, 0.94 | 0.99, 1.02 | 0.97 | 1.05 |

With 10,000 keys, the doubles took Python 61, 58 and 58 ns in the second round, where they had taken 86, 62 and 81, and C++ takes 52, 53 and 53.
The first round and the large tables are of 81ab43ee, where C++ was 5 to 20% slower in four rows with large tables, probably by its [log](2281-places-before-stores.md). So those shares are too kind: against C++ at 5192013e they are 0.85 for the nine counts, 0.84 and 0.78 for the ors, and 0.88 for the lists of 6 bytes.
The second round is of afbe45ef. Two rounds after the mends below ran on an overloaded machine. Runs of one program then differed twofold, and the shares ranged from 0.59 to 1.5.

## What failed

- The new loop at first built an update of 16 bytes on the stack, and so had the same stall. An `Array` from Python fell from 149 to 130 million a second. It now passes two words, and had 168, 159 and 154 for 118, 121 and 142.
- The copy by words at first also served items that lie in an array, and calls of many 32-byte items lost up to 12%. Those are copied whole again, and had 157, 152 and 156 million a second for 126, 158 and 130.

## What is left

A float of 32 bits, a double that is not aligned, and a minimum or maximum of integers still cost a call for each field. They were not timed.

`pip install .` took 6 minutes on eight threads of a Zen 3, and 35 minutes of processor time.
