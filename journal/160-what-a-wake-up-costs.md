# At 256 x 16, wake-ups cost as much as the items do

## The problem

[Lanes](120-lanes.md) saved a sort and gained nothing at 256 x 16, where a throwaway prototype is 1.7 to 1.9 times as fast. Nobody had a
clean profile. These are ns of processor an item in the timed phase, on 32 quiet threads of Zen 3 with emulated nodes, from single runs.

| Part | 98c243c5 with lanes, 367 M/s | The prototype with six gateways and `splice`, 618 M/s |
|---|---|---|
| Pull and apply | 13.3 | 12.0 |
| Make and push | 7.6 | 6.6 |
| Sort, stage and checksum | 13.6 | 5.9 |
| The kernel's copies, or its work on lent pages | 6.7 | 9.3 |
| The rest of user time | 23.0 | 1.5 |
| The rest of the kernel | 22.5 | 14.6 |
| Context switches, for a million items | 317 | 51 |
| Sends; receives; polls | 249; 1,022; 1,119 | about 270; 433; 71 |
| Calls that ask or set something on a socket | 967 | 0 |

So the items take 41 ns. Going by symbols, blocks of 4 KiB take about 8 more, and turns and packets 38. Each turn starts with nothing in any
cache or TLB, so its cost is spread over a hundred symbols, of which none matters alone.

**Why the turns are short.** A wake-up handles what has come while the process waited for the core. So the bytes of a turn follow from the bytes
that a gateway has in flight, and no timer can change that. A byte of credit costs 3.75 of the bound: the inbox, and both kernels in packets of 1,500
bytes. That leaves 0.5 MiB, or two bursts. The prototype's gateways have 5.3 MiB each. It charges a byte of credit one byte, and divides
that among the node's 16 processes. P9 charges a socket to the process that has it, so **the prototype does not keep the bound**.

## The options

Single runs at 256 x 16 on that machine, all waking every writer, and with the rules that are listed below but the first and the fifth. 6c749193 has a switch for each.

| Design | M/s | Sleeps; sends, for a million items | Within the bound |
|---|---|---|---|
| **Sixteen gateways, request and grant** | 401 | 210; 266 | yes |
| ... with a receive window that never shrinks (c52b4f19) | 376 | 209; 270 | yes |
| ... with [lending](161-lending.md) | 373 | 264; about 350 | yes |
| ... with blocks of 8 KiB | 363 | 265; 350 | yes |
| ... with 28% of the memory for the last hop, and not 18 | 396 | 238; 298 | yes |
| ... with no limit on what is unacknowledged | 396 | 192; 261 | no |
| ... and twice the credit | 412 | 180; 253 | no |
| Six gateways | 411 | 141; 288 | if the inbox were shared |
| ... with 2.6 times that credit | 456 | 94; 241 | no |
| ... and lending | 436 | 113; about 310 | no |

All but the first row had that receive window. Four gateways at 16 x 16 gave 652 and 558, for 786 and 750.

These were tried only at 128 x 8, on eight busy Intel cores, so just their counts mean anything. Request and grant had 260 switches and 216 sends.

| Design | Switches; sends | Verdict |
|---|---|---|
| Standing credit of 1.5 MiB a gateway, returned with the burst that crosses it | 141; 353 | Past the bound, and its bursts are a third as long |
| ... with no requests, and no limit on what is unacknowledged | 122; 390 | The same |
| Waking every writer that waits | 287; 216 | Nothing |
| With more credit (189; 208): a sleep of at least 80 ms between turns, or of 150 | 167 and 204; about 200 | Cores fell idle before turns grew |
| ... a yield before or after each sleep; a slice of 20 ms | 169, 174; 239 | Nothing |

What was kept:

1. [Links are not paced](162-pacing.md) until the network is congested.
2. Chains leave when a sixth of the pool is free, until a third is. The gateway publishes how many blocks are leaving, and writers don't wake it for those.
3. Three tenths of the memory for credit is only for receiving, which costs less.
4. Looks for losses end once a link is quiet, and they and the looks at acknowledgements are rarer on a shared core.
5. A writer wakes a gateway once for all of a turn's overdue lanes.
6. The plan shares out the memory of lanes by itself. A pool is as large as its gateway has exits, and every process pays an equal share.
7. Links and labels are prefetched.

Rules 2 to 4, 6 and 7 came with cheaper turns in the porter, and together took 367 M/s to 401. None was timed alone on a quiet machine.

## What it gains

Millions of verified updates a second on Zen 3, in turn, by `bench/versions/run.py` (`--scale 0.5` at 16 x 16, and 0.3 for the last three). **The floors of 1.6 at 256 x 16, 1.7 at 16 x 16 and 1.5 at 8 x 4 are missed.**

| Case | bba8e21 | Now | Ratio |
|---|---|---|---|
| 256 x 16, with `RELAY_LANES=on` | 396 | 426 | 1.08 |
| ... hot, 100,000 items a process | 190 | 122 | **0.64** |
| 64 x 16 | 497 | 648 | 1.30 |
| 16 x 16 | 582, 608 | 799, 838 | 1.38 |
| ... hot | 553, 490 | 606, 571 | 1.13 |
| 8 x 4 | 875, 856 | 912, 879 | 1.03 |
| 32 x 1 | 900, 843 | 867, 862 | 0.99 |
| 2 x 16 | 1,296, 1,230 | 1,332, 1,240 | 1.02 |

**So the plan chooses lanes for up to 64 nodes only**, and 256 x 16 without them has not been timed since these changes. Waking every writer gave 423 and 118.
In those runs the processors waited 3 to 27 s for their host. The hot run took 1.2 s longer, which may be one timer of a second or the cost of small blocks at the hot node.

On eight busy Intel cores, in two rounds, the ratios over bba8e21 were 1.01 for a hot target at 64 x 16. At 16 x 16 they were 0.91 for zipf, 1.10 for {k-mer, 1}, 1.20 and 1.14
for items of 8 and 128 bytes, 1.11 for ragged nodes, 0.98 for a lone item and 0.86 for requests and replies. In a noisier series 98c243c5 lost as much on replies, and `RELAY_LANES=off` did not.

Under the profiler, and waking every writer, 256 x 16 gave 393, with 209 sleeps and 293 sends for a million items. Six gateways with a quarter more
memory for credit gave 442, with 151 sleeps. Of the 140 doorbells that are still rung for a million items, we can't say who rings most.

## What it costs on capped links

Namespaces on eight busy cores, in seconds. At 16 x 16 we first gave the pools a fifth of the memory and the last hop half, which
gave 750 and 786 M/s uncapped, where 98c243c5 gave 709. **That lost a quarter behind a shallow queue.** We believe that a pool must hold what its link
misses during a timeout, or the whole node stands still. Pacing from the start (5.13) and not lending (5.18) did not mend it. A pool of 40% did (3.99 to 4.54).

| Case | bba8e21 | Now |
|---|---|---|
| 16 x 16, 500 Mbit/s, queues of 1 MiB | 3.71, 4.09 | 3.60, 3.61 |
| ... of 128 KiB | 4.10, 3.94, 3.86 | 3.93, 4.65, 3.86 |
| ... hot, at 1 Gbit/s | 2.07, 2.08 | 2.00, 2.05 |
| 8 x 4, 1 Gbit/s, 128 KiB | 2.80, 2.45, 2.81 | 2.53, 2.79, 2.58 |
| 64 x 8, 100 Mbit/s, 1 MiB | 3.87 | 4.07 |
| ... 128 KiB | 3.86, 4.15 | 3.98, 4.28 |

So 64 x 8 has lost 3 to 5%. Without lanes its eight links run on standing credit, and it took 3.87 s.

## What is left, in order

0. Profile the hot target at 256 x 16 with lanes, and replies and zipf at 16 x 16. Then raise `most_nodes_with_lanes`.
1. More bytes in flight within the bound. A granted block is either in the kernel or in the inbox, and is paid for in both. An inbox whose pages are
   given back when it is idle would buy two thirds more credit, or a larger pool.
2. Fewer gateways where cores are shared and nodes are many, which gave 1.12 above. 6c749193 has the grid. The plan must be the same everywhere, so the roster would have to say that cores are shared.
3. The cost of a block of 4 KiB: renewing its window, the wait for its streaming stores, and a `recvmsg` for every eight.
4. Open blocks take 1 MiB at 256 nodes, and lanes fit 352 nodes but not 384. Larger jobs need a lane for several nodes.
5. At 8 x 4 the slowest process sets the time. It had 26 ns of work on items where the median had 21, and the last quarter of the phase ran at
   less than half the rate. One hop with lending, in 128 MB, gave only 906 M/s for 886, so a cell for each target was not built.
6. An item still waits behind those for a rank that computes, and `flush()` still sends only what has credit.

## Traps

- Count before timing: switches and sends for a million items hardly depend on the machine's load. But 128 x 8 hides the wake-ups that come with 16 writers.
- `perf script` did not finish in two minutes on 4,096 processes. Sample addresses for each core, with address randomization off, and look them up with `nm`.
- A job of 256 x 16 takes 25 s to start and verify, for a phase of 2.5.
