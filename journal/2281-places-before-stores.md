# Counts get their places before they are stored, and a log gains nothing by that

## The problem

Counts and structs [missed their floors](2061-the-floors-of-the-tables.md) by a few percent. In profiles of `relay-phase`, putting a count into its window took 2.8 ns for 17 instructions, and putting it into the log 4.2.
Both loops load a cursor, store through it, and store it again. We take it that the processor makes each such load wait for the addresses of the stores before it, since it often does need one of them.

A loop that only deals words out to 16 windows in the cache took this long for each, in ns:

| | Xeon, busy, two runs | EPYC (Zen 3), quiet |
|---|---|---|
| One key at a time | 2.12, 2.02 | 2.88 |
| All places of 256 keys, then all stores | 1.92, 1.50 | 1.49 |
| **The same for four keys at a time** | **1.75, 1.42** | **1.40** |

## What each change gains

These are ns an update, from single profiles of whole jobs. Each is scaled to the time for making the keys, which is taken as 2.5 ns on the Xeon at 4 x 1, and is 5.1 on the EPYC at 16 x 1.

| Change | Xeon | EPYC | |
|---|---|---|---|
| Counts of 1 are pushed four at a time | 2.8 to 2.1 | 3.1 to 1.6 | Kept |
| The search of a batch for messages has two sums | 0.5 to 0.35 | | Kept |
| The operation's loop prefetches once for four records | 3.4 to 3.0 | 2.4 to 2.5 | Kept. Timed in a form that also read the four records first |
| The log finds lanes, places and stores in three passes | Counts 4.1 to 4.8; structs 4.2 to 4.6 | | |
| ... with vectors for the lanes | Counts 4.1 to 3.8; structs 4.2 | Counts 3.8 to 3.6; structs 4.6 | |

The three passes are in 81ab43ee. They gain a quarter of a nanosecond where the vectors apply, and without those they lose twice as much. Other sizes, appends and records with tags would go without. So they were taken out again.

## Wrong guesses

- [Entry 250](250-sorting-in-batches.md) guessed that on the EPYC every load waits for the addresses of all earlier stores, and the three passes were built for that. Stores to late addresses took 0.71 ns there, and to early ones 0.64. So it does not hold for loads that never meet a store.
- We hoped that the waiting at 16 x 1 was for credit. With 32 MiB for a conveyor, single runs of a count took 36.2 ns for 34.6, of a struct 43.8 for 38.8, and without a table 16.0 for 18.3. That shows no gain for a table.
  In one profile without a table, the slowest process took 1.34 times as long as the fastest to make the same number of keys, and the slower ones polled less. So some of the waiting is for uneven cores.
- Keeping the intake's size in a register took 0.94 ns for 1.24 in a small loop on the EPYC, and nothing on the Xeon. It would need a weaker fence in the check for two threads, and was not built.
