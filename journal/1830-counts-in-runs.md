# Counts travel in runs, in the map's own conveyor

## The problem

On real machines the link or its packets are the limit, and a count took 9.5 bytes. [Bundles](291-bundles-without-a-switch.md) took 6.3 to 6.8, but needed 64 nodes,
a second conveyor and a phase that was not resumable.

They also left skew alone. The headline's hottest key gets 0.7% of all updates. Among 256 nodes that is 2.8 times a node's share for its owner's link, and too little for
[helpers](290-helpers-without-a-switch.md) to notice in 512 samples.

## The roofline

A sender that holds N keys can save about log2(N) - 1.44 bits of each, however the keys are split among owners. The code of Elias and Fano saves log2(N) - 2.
The owner follows from a hash of 64 bits, so the two spare bits of a 31-mer are lost. With N = 2^20, which takes 8 MiB, that leaves 46 bits or 5.75 bytes.

## The options

| | Bytes a key, calculated | Verdict |
|---|---|---|
| Code each block at the gateway | 5.9 in blocks of 16 KiB, and 6.15 in those of 4 KiB at 256 nodes | Holds nothing, and takes no memory. But credit is counted in blocks, so no more keys would be in flight, each hop would still move every key, and a hot key would be summed only within a block |
| Make every item of the map a cell of 200 bytes | 6.2 | A lone update would take a cell |
| Runs in narrow records | 6.6 with tags | Mixes freely with single counts, but has twice the records, and nowhere to mark a run's start |
| **Runs in wide records** | 5.79, and 6.15 with tags | Chosen |

## The design

- `update()` leaves a key in an intake of 256. From there hashes go into bins of up to 255, which take as much memory as the conveyor. A full bin leaves as one run.
- A run has any length, so the end of a phase sends short runs and not single updates. The first limit of each bin is random, or the network would stand idle until all filled at once.
- The sort that codes a run also finds its repeated keys. Each then costs two bytes more. A bin that one key has filled leaves as a plain sum.
- A run's first record has a key that its receiver does not own, as the helpers' signals have. So no update is ever mistaken for one, and other senders need no escape.
- Nothing of the same sender comes between a run's records. Hops cut runs anywhere, so the receiver keeps an open run for each sender.
- The bins never wait. When the conveyor has no room, the key goes alone, by the path that has always waited, or been refused.
- A bin with several owners, as after a regroup, leaves as a run for each.
- A gateway [leaves out the tags](../src/link/stretches.hpp) of a block that has long stretches of one tag. That takes no sort, so it is always done.
- Keys with fewer bits than their hashes would keep, such as 21-mers, are sorted and sent as they are.

## When runs are used

Coding takes time, and saves a third of what the network costs. On real machines of one core, a byte cost 10 to 15 ns of that core, so three bytes pay for the coding several times over, also without a cap.

| Rule | Verdict |
|---|---|
| While the gateway sees congestion | Misses a network whose packets fill the core |
| By the interface's speed | Virtual interfaces have none, or a made-up one |
| Always, between machines | The first version. Over loopback it took a third more of the cores' time |
| **Start with runs between machines, and give them up if the process loses under 14 ns a key to waiting and the kernel** | Chosen |

A trial takes 4 million keys, and its verdict outlasts the phase. A process goes back to runs after a million single updates that lost over 22 ns each, and then asks for four times as many cheap trials.
A process that shares its core loses much time, so it always codes. One node and fewer than 64 emulated ones never do.

Order is no concern: a hash map that adds integers has never promised any, and one with `Erasable` sends no runs.

## What was measured

Bytes written to sockets for each count that leaves its node, with 3 million counts a process. TCP's headers add 4.6% at an MTU of 1,500.

| | Alone | In runs |
|---|---|---|
| Random 31-mers, 64 x 4 | 9.02 | 6.02 |
| Random 21-mers, 64 x 4 | 7.02 | 4.79 |
| `relay-phase`, whose keys are skewed, 16 x 4 | 9.02 | 5.52 |

On real machines of one core, with `relay-phase` and the scalar coder. These are single runs, and the bytes are for each update, whether it leaves its node or not.

| | 08f545a7 | The new links, `RELAY_RUNS=off` | With runs |
|---|---|---|---|
| 64 x 4 at 160 Mbit/s | 7.24 s, 6.55 bytes | 8.09 s, 8.12 | 4.37 s, 5.67 |
| 64 x 4 without a cap | 3.64 s, 6.57 | 3.84 s, 8.89 | 3.11 s, 5.67 |
| 256 x 16, resumable, at 160 Mbit/s, with its commit | 110.7 s, 10.2 | | 39.1 s, 6.65 |
| ... without a cap | 40.7 s, 11.0 | | 28.0 s, 6.35 |

The last two rows also have the new links, tables and commits.

The coder alone, in a long stream: 5.80 bytes with 8 MiB of bins, 5.92 with 4, 6.05 with 2 and 6.18 with 1.

Nanoseconds for a key to be made, binned, coded and read in one thread, on a Xeon of 2.5 GHz whose other threads were busy. Making it takes about 2. Three runs in turn.

| | |
|---|---|
| Scalar, with each key's place fetched in a pass before | 21.4, 22.7, 22.1 |
| Hashing, packing and marks with AVX-512, and a bin's next line fetched as a key is stored | 17.1, 15.4, 16.6 |
| **... and a whole bin fetched one key before it fills** | 13.2, 15.7, 13.6 |
| ... and each key's place fetched 12 keys ahead | 14.7, 14.7, 14.8 |
| ... without fetching the next line | 20.1, 20.8, 19.6 |

Where the cores are the limit: `relay-phase` with 80 million updates a process, on a quiet EPYC of 32 threads, with the nodes at two loopback addresses. Nanoseconds an update, three runs in turn, all verified.

| | `RELAY_RUNS=off` | `on` | By the rule |
|---|---|---|---|
| 16 x 1 | 40.2, 38.7, 38.1 | 56.0, 61.5, 57.7 | 43.4, 50.5, 45.8 |
| ... bytes an update | 7.52 | 5.22 | 6.97, 6.70, 7.18 |
| 2 x 8 | 34.5, 33.3, 34.6 | 53.6, 56.8, 55.1 | 40.3, 39.7, 38.5 |
| ... bytes an update | 4.01 | 2.79 | 3.90, 3.91, 3.95 |

So runs cost about 20 ns a key there, more than the coder takes alone.

**A wrong guess** was that runs would cost no time anywhere, since each hop moves a third as many records. A hop takes only 2 or 3 ns for a narrow record.

## What the tests catch

Random programs with slow ranks, walks, handlers and barriers are checked against a serial model. A reader that mixes up senders fails them at once.
A sender that lets an update into a half-sent run **passed** with the usual buffers, since room seldom appears within one call. It fails with buffers of a few KiB, so that is a test too.

## What is left

- The goal of 6.1 bytes with TCP's headers needs 5.83 on the socket. Twice the memory would save 0.125, and the key's two spare bits at most 0.16, at four tries to decode each key.
- **Where the cores are the limit, the rule still costs 15 to 18%, and the aim was 5.** The first trial explains about 3. At 2 x 8 the bytes show that runs are given up early,
  so the rest is probably `offer()`, which each single update still passes through with a gate of its own. Have the verdict close that way, and count the trial's keys elsewhere.
  At 16 x 1 the bytes show that some processes also go back to runs, so the limits of 14 and 22 ns need tuning.
- Random keys without a commit were not counted at 256 x 16. It has the bins of 64 x 4, and blocks a quarter as large.
- A phase of under 4 million keys never ends a trial, so on the fastest networks it pays for the coding.
- Binning and the counting sort are scalar, and are two thirds of the coder's time.
- Keys of 16 bytes, other amounts than 1, thread handles, and what goes to a helper all travel alone. Beside runs they take wide records.
