# Counts pass through one intake, and runs are sorted by a network

## The problem

[On real machines](1941-where-the-time-goes.md) the cores are the limit of the main job, and making and reading [runs](1830-counts-in-runs.md) was a third of Relay's time there.
Where runs had been given up, a count still took 15 to 18% longer than with `RELAY_RUNS=off`.

## The roofline

The machine is a Xeon of 2.4 GHz whose cores' other threads were busy. It ran about 7 simple instructions a nanosecond. A loop that does nothing but deal words out to many places in memory took this long for each, in ns:

| Places | Store, and fetch the line after | Fetch all places first, then store | ... and fetch the next word's line | Lines that bypass the cache |
|---|---|---|---|---|
| 256 | 2.0 | 2.6 | 2.3 | 2.3 |
| 1,024, as a table's log has | 3.6 | 3.1 | **2.7** | 3.5 |
| 4,096, as the bins have | 4.9 | 4.4 | **3.9** | 4.5 |

A count in runs is dealt out twice, and then meets its bucket in the second cache, which takes about 3 ns. With four hashes, a sort and the benchmark's own keys that makes about 19 ns, before the kernel and the commit.

## The decision

- **Every key that gets 1 goes into the intake,** and leaves it with 250 others: into the bins, or hashed with vectors and straight into the conveyor's windows. The inline path has one gate and one counter, where it had two of each.
- The intake lets in only as many keys as may go unseen by the search for hot owners, so that needs no counter of its own there.
- A key that finds no room trades places with the caller's, and waits as any update does. Otherwise each later call would try the full window again.
- A run is sorted by a bitonic network, on words of a hash's upper 24 bits and its index. Repeats then lie side by side. The bytes on the wire mean the same as before.
- A process goes back to runs only after three dear trials in a row. One process that stood still for 25 ms had sent all of them back, and they then stayed for most of the phase.

## What each change gains

These are ns a count from profiles of `relay-phase --keep resume` at 8 x 1 with `RELAY_RUNS=on`. The load changed between runs, so each is scaled to the same time for making the keys. That leaves them uncertain by a tenth.

| Step | Before | Now | With AVX2 only, before | Now |
|---|---|---|---|---|
| `update()` in a slice, which had not been inlined | 8.0 | 3.0 | 7.2 | 3.4 |
| Into the bins, whose places are now fetched first | 9.5 | 4.9 | 11.2 | 6.0 |
| Sorting and marking a run | 6.6 | 4.6 | 7.2 | 7.4 |
| Hashing, packing, and their reverse | 2.9 | 2.8 | 11.3 | 5.0 |
| Expanding a run | 1.2 | 0.7 | 1.7 | 0.8 |
| Into the log | 5.1 | 4.8 | 5.7 | 5.1 |
| Adding in the bucket, which is fetched 32 keys ahead and not 16 | 4.7 | 4.1 | | |

[Entry 2061](2061-the-floors-of-the-tables.md) has the whole jobs.

## What failed

- **The intake gains nothing for keys that travel alone.** It takes 5.6 ns with its second loop, where the inline path took 6.1. It stays because it removes the second gate and the verdict's own count.
- **The network in straight code for AVX2** took 2.5 ns a key alone, and 6.6 in a job. It had 25 KB of instructions. As loops over blocks of eight rows it takes 5.7 on the same scale, which only equals the counting sort that it replaced.
- **Comparing the words as floating-point numbers,** so that SSE2 has a minimum. GCC made a comparison and a blend of each, and AVX2 took twice as long. Without AVX2 a run is now sorted by counting.
- **Hashing for the log with vectors.** The loop lost 0.8 ns, and the new one took 0.7. Memory is the limit there.
- A first version counted the intake's single keys among those of the bins. That count then fell, a trial of runs seemed to have ended, and runs were never given up. Only the bytes on the wire showed it.
- Testing first whether a key goes to its own owner made a hot owner's counts 14% slower, since that can't be predicted.

## What is left

- An amount that the compiler does not know goes through the intake only between machines. So Python gains only there.
- Arrivals are widened, and then searched for messages, which takes 1.4 ns. A narrow block could go to the log as it is.
- No test times the verdict in a real job, so a mistake like the one above would pass.
