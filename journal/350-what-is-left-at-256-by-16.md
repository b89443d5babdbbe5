# At 256 x 16 no one cost is left that would reach the floor

## The problem

[Lanes](241-lanes-at-256-nodes.md) give 1.23 times bba8e21, and 1.05 with a hot target. **The floors of 1.6 and 1.25 are still missed.**

Rates are millions of verified updates a second, with emulated nodes on 32 threads of Zen 3, a million items a process, and a sampler running.
Counts are for a million items. Most variants were single epochs of one job. Unchanged epochs gave 358 and 356 in series 1, on a busy host, and 412 to 438 in series 2.
So less than 4% shows only in the profile, where the sort is a gauge of the machine. 6410d212 has every switch, and `bench/trial/t.py` runs them.

| Part, in series 2 | ns an item |
|---|---|
| The kernel, of which copies are about a quarter | 22.7 |
| Stages, and taking and sealing blocks | 10.6 |
| Pull and apply | 10.3 |
| Make and push | 8.0 |
| Checksums, with their prefetch | 5.0 |
| The far gateway's sort | 4.0 |
| The rest of user time, with no function of Relay's above 0.6 in series 1 | 14.2 |
| All, at 427 M/s. The floor needs about 57 | 74.8 |

There were 108 bursts, 85 requests, 31 lone grants and 179 sleeps. A target pulled 13 times, and a writer found a pool dry 32 times.
[The prototype](160-what-a-wake-up-costs.md) spends as much in the kernel and in pulling. **The difference is in user time, and is spread over the cache misses of short turns and small blocks.**

## Would one free list for the node help?

[341](341-cells-for-one-target.md) proposed it, to give writers long turns. We got those turns more cheaply with a *gate*: a refused writer
resumes only once every pool of its node has blocks, and each gateway releases one chain at a time. The list itself was not built.

| Series | Design | M/s | Dry pools; messages; sleeps | Push, ns |
|---|---|---|---|---|
| 1 | As it is | 356 | 33; 225; 189 | 9.2 |
| 1 | The gate | 366 | 4; 202; 223 | 7.6 |
| 2 | As it is | 427, 429 | 32; 224; 179 | 8.0, 7.8 |
| 2 | Chains leave when a twelfth of the pool is free, and not a sixth | 383 | 71; 204; 188 | 10.2 |
| 2 | ... with the gate | 426 | 6; 196; 214 | 7.0 |

Turns became five to eight times as long, which saved 2 to 3 ns. More sleeps, and the look at 16 pools, took that back. **We had guessed 7%.**
So the larger pool of 341 probably gained by its longer bursts, which one list would not give. The gate has no way past a paused gateway, and was not kept.

## The other designs

| Series | Design | M/s | Remark |
|---|---|---|---|
| 2 | **Four blocks a ring on the last hop, and not eight** | 461 | The sort was 5% quicker too. See below |
| 2 | ... and 31% of the memory for that hop, taken from credit | 424 | Pulling saves 0.7 ns, and bursts are split |
| 1 | Lanes' blocks of 8 KiB, with 56% for the pool and 18% for the last hop | 378 | 358 messages |
| 1 | 52% for the pool, less credit for sending, four blocks a ring and timers four times as long | 399 | 342 messages |
| 1 | `SCHED_BATCH`; with a slice of 30 ms | 355; 382 | Pulling was 5% quicker in the second |
| 1 | A gateway that waits to push wakes no other writer | 364 | |
| 1 | Fetch the conveyor's objects after a nap, fetch the next block from within the checksum, end a block with plain stores, and stages of 1,320 bytes | 378 | Checksums took 5.3 ns for 5.4 |
| 2 | Stream a block's last line too, with those stages | 424 | Saves about 1 ns, and takes 80 KiB |
| 2 | Streaming stores of 32 bytes | 410 | |
| 2 | Touch a block's page before streaming to it | 414 | |
| 2 | Fetch all stages when a writer resumes | 420 | |
| 2 | Less prefetching at the start of a block | 422 | |
| 2 | No `TCP_QUICKACK` before each write | 439 | |
| 2 | Streams are not announced | 430 | |

Not waking for a burst that needs no answer took sleeps from 138 to 135, on four cores of a shared Intel machine.

## What was kept

Only the last hop's larger blocks, where there are more nodes than processes a node. They have 27 KiB at 256 x 16, in the same memory.
This is ea1b8d67 with and without them, in turn, by `bench/versions/run.py` on Zen 3. Eight blocks always ran first, and rates rose during the first row, so 5% may be too much.

| Case | Eight blocks | Four | Ratio |
|---|---|---|---|
| 256 x 16 | 423, 473, 482 | 471, 497, 504 | 1.05 |
| ... hot | 291, 288 | 308, 298 | 1.05 |
| 64 x 16 | 619, 600 | 631, 620 | 1.03 |
| ... hot | 465, 461 | 456, 515 | 1.05 |
| 32 x 16, us for an epoch of four items | 3,978, 3,914 | 4,110, 4,026 | **0.97** |

Capped links, real machines, and requests and replies were not timed with them.

## A hot target

With 200,000 items a process the phase takes 3.1 s. **The target runs for 1.5 s and waits for a core for the other 1.5**, so it seldom lacks items.
The pools hold most of so short a phase's other traffic, which leaves together at the end. The cores then idle while the target catches up, 15% of the time in all.

| Series | Design | M/s |
|---|---|---|
| 1 | As it is | 260, 262 |
| 1 | Wake the target when its pool is half full; wake all its writers; both, and more often | 254; 263; 247 |
| 1 | Never yield; spin for 100 us; `SCHED_BATCH`; a slice of 1 ms | 250; 241; 261; 252 |
| 2 | As it is | 260 |
| 2 | Release more chains at once; bursts of half the length | 271; 261, 271 |
| 2 | Four blocks a ring, and timers four times as long | 281, 289 |

In the last, targets pulled 12 times and not 38. But those timers are the bound of P8, so they stay.

## What is left, in order

1. Longer bursts. A third of the pool is lanes' open blocks, although only one or two of a node's writers run at a time on a shared core.
   With the gate, a writer could seal its blocks as its turn ends. That needs another way than a block for each lane to keep every lane moving.
2. A target's table is cold at each turn: pulling takes 10 ns, and at most 6 at the hot target. Only more memory for the last hop helps.
3. The stage's last line, for 1 ns.

## Traps

- An epoch of 2,000 items a process takes 0.9 s, a tenth of the phase. We did not time a phase of the customer's length.
- On eight cores of a shared Intel machine the timers fired, and pulling took 8.5 ns for 4.2. With timers four times as long, those cores gave the counts of 32.
- A job's first epoch had 141 sleeps, and later ones 170 to 179. We don't know why.
