# Threads apply side by side, but two processes still miss the aim

## The problem

Two processes of three threads took [about three times as long](281-every-container-call.md) as six processes. The aim is 2 at most, and better 1.3.
In a profile of `relay-containers --part threads --threads 3`, this ran on one thread at a time:

| Applying a map's log | Filling it | Splitting segments | Applying to an array | Pushing, for both |
|---|---|---|---|---|
| 16% of all samples | 7% | 7% | 16% | 12% |

So sorting and packing outside the lock would have removed at most a fifth of it. Atomic additions would serve only arrays. Neither was built.

## What was built

For `Add`, `Min` and `Max` of integers, a large part, and more than one handle, a turn only pushes what is for other processes and copies what has arrived.
Afterwards the thread sorts that and its process's own share into 16 stripes, and applies each under its lock. A map's stripe has the segments whose prefixes end alike.
A split holds a second lock while it adds a segment, and moves the entries without it. Only moving the directory or the list of segments takes all stripes.

A thread becomes such an applier only in its turn. So whoever has the turn gets all parts to itself by waiting for a count to reach zero, as it does before any other
container's arrivals. Handlers, gathers and the program's operations therefore still run alone, and in order.
A lone handle keeps the old path: without the log, applying to a map took 33% of the samples, in place of 23%.

## Measured

Nanoseconds for an item of each thread, with threads bound to cores, in turn, on a **shared** machine with a load of over 100. "Before" is the same source with `commutes` false.

| | Array | Map |
|---|---|---|
| Four processes | 20, 14 | 39, 38 |
| One of four threads, before | 66, 66 | 120, 113 |
| ... now | **20, 18** | **80, 75** |
| Six processes | 22, 19, 30 | 41, 40, 62 |
| Two of three threads, before | 65, 63, 65 | 108, 125, 125 |
| ... now | **36, 55, 47** | **93, 115, 115** |
| A busier series: six processes | 32, 44, 26 | 58, 74, 46 |
| Two of three threads, before | 64, 57, 61 | 127, 116, 126 |
| ... now | 52, 36, 44 | 131, 115, 125 |
| ... with steps four times as long | 54, 48, 46 | 125, 109, 114 |
| ... with a process's own share through the conveyor | 57, 49, 37 | 133, 122, 115 |

One process gets to 1.0 to 1.25 for an array and 2.0 for a map. **Two processes get to 2.2 and 2.8 by the medians, from 3.0, and that map's gain is within the noise.**
Without handles, an array's loops that send and apply had the same samples as before: 1,351 against 1,392, and 2,403 against 2,460.

## A trap: threads that share one core

On an idle Zen 3 machine, before the benchmark bound its threads, nothing made a difference. Two processes of three threads took 59 and 58 ns for an array, and 58 and 53 at aa1ed02e;
for a map 96 and 95, and 92 and 93. Six processes took 15 to 17, and 29 to 35. One process of six threads took 88 to 90 for an array in both builds, six times as long.
A third pair of runs was spoilt by the host. The jobs of six threads used only about 2.3 cores.
On the shared machine, a program without Relay showed three new, busy threads staying on one core for 200 ms. That probably happened here, and in entry 281.
The benchmark now binds them.

In those runs a single phase of plain array additions took 22.6 and 22.8 ns, against 14.7 and 17.1 before, while a map's were alike. It followed different jobs in the two builds,
and the samples above show no cause, but it is not explained.

## On an idle machine, with the threads bound

Nanoseconds on Zen 3, in three runs each, in turn. Both builds had the new benchmark.

| | Array, 541d3f72 | bd8eddba | Map, 541d3f72 | bd8eddba |
|---|---|---|---|---|
| Six processes | 21.1, 21.1, 21.6 | 20.3, 21.3, 22.2 | 39.0, 39.4, 41.1 | 39.2, 38.9, 40.9 |
| ... each through one handle | 21.8, 22.3, 23.8 | 24.4, 24.4, 26.0 | 36.5, 36.8, 40.2 | 39.0, 41.2, 41.3 |
| Two of three threads | 60.3, 62.8, 72.2 | 28.1, 31.5, 33.5 | 100, 106, 117 | 65.8, 76.3, 78.5 |
| Over six processes, by the medians | 2.98 | **1.48** | 2.68 | **1.95** |

So the floor of 2 holds, for a map only just. The plain array is no slower. A lone handle pays about a tenth.

## What is left

1. Win back the lone handle's tenth.
2. Find why two processes gain less than one. A guess: a turn waits for room until the other process is in a turn too. It could keep what was refused, and go and apply.
3. Give each stripe of a map its lanes of the log. Segments of different stripes also share cache lines for their counts.
4. Small parts, sets, lists and resumable phases are serial. So are arrivals that come in the turn of another container's handle.
