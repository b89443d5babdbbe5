# Filling rings without fetching them

## The problem

On one node of 32 cores a phase took 15 ns an item, and the same loop with no communication takes 2.6.
[13-buffers-and-waiting.md](13-buffers-and-waiting.md) blamed the slowest virtual core. **That was
mostly wrong.** Per-thread times showed all 32 equally busy: 5.2 ns pushing and 6.6 pulling, against 3.4 and
2.4 with eight threads. What grows with the number of threads is traffic to memory. The node's rings are
128 MiB, so every line is fetched before it is written, written back, and fetched again to be read.

## Options

A trial outside the library (baec068) ran each way three times on a 32-core AMD machine. Medians, in
millions of items a second:

| Way | Rate |
|---|---|
| Write into the ring, with a prefetch (as it was) | 2,162 to 2,234 |
| ... on huge pages | 2,159 |
| ... rings of 16 KiB, to fit the caches | 1,842 |
| ... with a read prefetch | 2,100 |
| Collect 1 KiB for each link, then copy with plain stores | 2,104 |
| ... with `rep movsb` | 2,032 |
| **... with stores that bypass the cache** | **3,007** |
| ... collecting 256 bytes, or 4 KiB | 2,946; 2,725 |

A store that fills a whole line and bypasses the cache fetches nothing, and the reader finds the line in
memory and not in a far core's cache. The extra copy costs less than that saves.

## In the library

A *stage* stands in for the ring's window (9ae35c4). `push` is unchanged, and just meets the end of its window
every 1 KiB. Records of 17 bytes don't fill lines, so a stage carries its last part-line over.

The first form gained only 14%. With the fetches gone the loops were bound by instructions, 52 an item
against the trial's 27, on cores that each run two threads. A fixed prefetch distance, one test less in
`pull` and a cheaper slow path left about 40. The read prefetch, which had lost twice, now won.

| Medians of three to six runs in turn | Before | Stage | ... and read prefetch |
|---|---|---|---|
| 1 x 32, uniform | 2,090 | 2,313 | **2,608** |
| 1 x 32, hot | 703 | 699 | **930** |
| 1 x 8 | 936 | 874 | 938 |
| 16 x 16 | 332 | 361 | 378 |

On that machine a stage cost nothing in a small job, so at first every job had them. On an Intel machine
with a far larger shared cache it did cost, as a new user's trial showed. Medians of five in turn, beside
other work:

| Processes | `baseline` | With stages | Without |
|---|---|---|---|
| 4 | 697 | 687 | 830 |
| 8 | 1,184 | 1,172 | 1,353 |
| 15 | 1,959 | 2,084 | 2,326 |

The first remedy was to stage only from 16 processes on (1046240). That was the wrong measure: with all 32,
stages still lost 16% there, because that machine's 260 MiB of cache hold all the rings. Now rings are staged
where the machine's rings would take over half of its largest cache, and a porter has four links or more
(7d2338d). On the Intel machine 1 x 32 went from 3,241 to 3,839, and 8 x 4 from 1,655 to 1,800 (medians of five
in turn). The half is a guess between two machines. That commit asked `sysconf`, which on the AMD machine
says 256 MiB where a core sees 32, and so it lost the whole gain there: 2,073. The size now comes from sysfs.

## Taking turns

At 8 x 4 a profile showed over a third of the time in waiting. A process pushed until all its sockets were
full, some milliseconds' worth, and meanwhile read nothing, so its node-mates' forwarding stopped. Now
`push` refuses once a process has sent as many buffers as it has links since its last `advance`. That
gave 768 against 718 at 8 x 4 and 2,516 against 2,401 at 1 x 32, on a noisy host. On shared cores it lost
2%, and is off there. An earlier trial had dropped the idea, on one disturbed run of the case where it
matters least.

| Also tried at 8 x 4 | Rate |
|---|---|
| Rings of 500 KB | 735 |
| Sleeping after 10 us, or `pause` in the spin | 617; 632 |
| One hop in 33 MB, taking turns | 990 |

One hop needs four times the memory bound, and a third of the rate on hot traffic is too high a price.
