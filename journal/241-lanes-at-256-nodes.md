# Lanes win at 256 x 16, and longer turns could not be had

## The problem

[Lanes](160-what-a-wake-up-costs.md) gave 1.08 over bba8e21 at 256 x 16, and 0.64 with a hot target, so the plan did not choose them. We believed that
a gateway's credit set the length of its turns, and that more credit within the bound would buy most of the way to 1.6. **That was wrong.**

Rates are millions of verified updates a second, from single runs with emulated nodes on 32 threads of Zen 3, with a sampler running in all but those of bba8e21.
Counts are for a million items. Each series had a machine of its own, and these differ by a fifth, so compare only within a series.

| Series 3 | bba8e21 | Now | Ratio | Floor |
|---|---|---|---|---|
| 256 x 16 | 367 | 450 | 1.23 | **1.6, missed** |
| ... hot, 100,000 items a process | 219 | 220 | 1.00 | **1.25, missed** |

That is ae6d5687, which has what was kept, and switches. The processors waited 84 s for their host in that series, of 5,500.

## What was wrong

- **A flood of empty frames.** A link that had adopted two part-filled blocks held one back without having promised more. It announced a stream at every turn, and
  the frame never said so. With a hot target that was 5,117 empty frames. There are now 375.
- **Part-filled wide blocks were never joined**, since their forms had stray constants. Every series here has that mended.
- **The phase takes 9 s, and not 2.5.** So a lane's block, which waits for its writer's next turn, outlasted the timer of 1 s. 540 left part-filled, and each batch rang 16 gateways.
  They now wait as long as full blocks do, which leaves 3. Doorbells fell from 123 to 63.

## The options

| Series | Design | M/s | Sleeps; sends | Commit | Kept |
|---|---|---|---|---|---|
| 1 | No lanes | 368 | 146; 194 | 99aa5256 | |
| 1 | Lanes | 442 | 194; 280 | | yes |
| 1 | ... with timers of 8 s, all on huge pages (past the bound), `SCHED_BATCH` and a slice of 20 ms | 480 | 151; 266 | | the timers, at 4 s |
| 1 | Those timers and pages, twice the credit, and readers woken earlier; with shorter bursts released earlier, and `SCHED_BATCH` | 472 | 131; 319 | | no |
| 1 | ... or with *bookings*: ask at half a burst, and send what has gathered when the grant comes | 459 | 122; 374 | | no |
| 1 | ... bookings renewed with each burst, with `SCHED_BATCH` and that slice | 456 | 126; 367 | | no |
| 1 | ... bookings, and sleeps of at least 20 ms | 445 | 125; 372 | | no |
| 2 | Lanes with the longer wait, and fewer questions to sockets | 365 | 158; 268 | 73877f5b | yes |
| 2 | ... with offers, one chain released at a time, and writers woken only if no pool is dry | 368 | 149; 231 | | offers |
| 2 | ... and `SCHED_BATCH`, as in the next three | 387 | 153; 230 | | no |
| 2 | Eight gateways, with 1.15 times the memory for credit | 362 | 165; 260 | | no |
| 2 | Six, with 1.3 times, which is about what an inbox shared by the node would buy | 390 | 157; 257 | | no |
| 2 | Six, with 1.6 times and a smaller pool, which is past the bound | 418 | 119; 204 | | no |
| 3 | As it is now | 450 | 139; 246 | ae6d5687 | yes |
| 3 | ... with stages of 512 bytes; with none | 416; 419 | | | no |
| 3 | ... a refused writer waits until no pool is nearly dry; one chain at a time; all on huge pages | 440 | 155; 226 | | no |

`SCHED_BATCH` gained 5%, but pulling alone was 7% quicker in that run, so it may have been the machine. On Intel cores it cost short epochs a fifth.

These were counted by themselves, on six busy Intel cores. None was timed alone on a quiet machine.

| Change | Shape | Before | After |
|---|---|---|---|
| **Offers**: a request brings credit for a burst the other way, which is used or returned at once | 96 x 6, with the pools of 256 x 16 | 244 sends, 130 sleeps | 220, 122 |
| A refused writer promises more to all its gateways | 128 x 12, hot | 690 sends | 602 |
| A flush rings each gateway once, and a few records are prefetched before they are joined | 128 x 12, epochs of 2,000 items | 1.27 times as long as without lanes | 1.07 |

The last two came together. At 256 x 16, looking for losses on three links until one shows any took those looks from 116 to 34.
Looks at acknowledgements fell from 305 to 242.

## Why turns stay short

A writer stops at the first of its 16 pools that runs dry, and a gateway at the first full target. So a node goes at the pace of its slowest gateway, and the
others are woken for each message. Whatever we did to shorten that wait shortened the bursts by as much. Going by the differences between rows, a message
costs about 30 us and a wake-up 55, and their sum stayed between 12 and 19 ns an item.

We suspect the scheduler too, which makes a process wait the longer, the longer its last turn was, although that process is also a gateway. In the last row,
writers found a pool still dry after 250 ms 16 times.

At 480 M/s an item took 66 ns: pull 8.8, push 7.7, sort 4.7, stages 3.5, checksums with their prefetch 4.1, the kernel's copies 5.5, the rest of the kernel 15, and
the rest of user time 16. About half of that last is for blocks of 4 KiB, and half for turns. The floor needs about 55.

## On capped links

Seconds, between namespaces on six busy cores, which probably limited both versions. Lanes were forced in all but the first row.

| Case | Queue | bba8e21 | Now | Share of the link |
|---|---|---|---|---|
| 72 x 4, 50 Mbit/s | 1 MiB; 128 KiB | 6.72; 6.94 | 7.03; 6.58 | 0.80; 0.83 |
| 32 x 4, 200 Mbit/s | 128 KiB | 7.23 | 6.65 | 0.79 |
| 8 x 4, 1 Gbit/s | 1 MiB; 128 KiB | 5.27; 6.74 | 5.18; 7.08 | 0.96; **0.67** |
| 32 x 4, 1 Gbit/s, hot | 128 KiB | 5.06 | 4.74 | |

Without lanes the first row took 6.51 and 6.28, so **lanes cost 5 to 8% there**. Without offers it took 6.84 and 6.65.

## What is left, in order

1. One pool for the whole node, so that no single gateway stops the writers. The prototype has that effect, with a pool for each sender.
2. The 8 ns of a block of 4 KiB: take and seal several at a time.
3. Time `SCHED_BATCH` and huge pages by themselves. If the stages and the inbox lay in the shared memory, it could be three whole huge pages within the bound.
4. With a hot target the cores idle a sixth of the time, and the second half of the phase only drains that target's backlog.
5. Nothing was done for 5% packet loss. `TCP_RTO_MIN_US` is worth a trial, but `DeafnessWatch` counts retries.
6. Lanes for more than about 350 nodes.

## Traps

- Timers that never fire in a small job fire all the time at 128 processes a core. Count them.
- Use the time of pulling as a gauge of the machine. It ranged from 8.8 to 12.7 ns with the same counts.
- `bench/trial/` in those commits has a sampler that profiles only the timed phase of 4,096 processes, and prints the counts.
