# Counts in a table under 24 MiB do not wait

With the [log](142-counts-wait-for-their-segment.md), a count of 300,000 keys a process fell to 0.90 to 0.94 of its old speed. Its table has 8 MiB, which was just enough for a log.
In a profile, logging and applying took 27% beside 15% for the direct path and 4% for growth. The old table took 37% and 8%, of a shorter run.

Milliseconds for `relay-bench --kmers` with three processes on a shared Intel machine, in turn. Each cell is the median of nine runs, with the worst in brackets.

| Keys a process | 266894c7 | A log from 8 MiB | From 32 MiB |
|---|---|---|---|
| 100,000 | 21 (28) | 21 (32) | 23 (31) |
| 300,000 | 56 (76) | 65 (71) | 54 (73) |
| 600,000 | 109 (113) | 120 (132) | 104 (114) |
| 1,000,000 | 219 (239) | 217 (249) | 211 (238) |

The log loses at 8 and 16 MiB, and is even at 32, where it gained 1.38 with 32 processes on Zen 3. A table is nearly always close to a power of two, so the limit lies between, at 24.

This machine has a far larger cache for each process than that one, where 16 MiB was never timed.
