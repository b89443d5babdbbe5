# Fault testing: a record that survives SIGKILL, and what it found

## The problem

A simulator tests the protocol, but not what a kernel does to sockets and clocks when a process is
killed, stopped or cut off. That needs real processes, and a record of what they saw that is exact
at hundreds of millions of items and is still there when its writer is killed.

## The record

We weighed these, and built only the last:

| Option | Why not |
|---|---|
| Log every item | 16 bytes an item, and the log would set the pace. |
| A count and a hash for each pair, written when the epoch ends | A failed epoch delivers a prefix, whose hash the sender never had. A killed target writes nothing, and P3 is about just that target. |
| **Items that follow from their place, counted in a mapped file** | Chosen. |

"The first N from this sender, intact and in order" is then a lossless record, and any other item
is written out whole. A process also notes how much it had pulled at its latest `advance`, which is
the contract's "delivered". `tests/fault/checker_test.cpp` plants each broken promise in a record.

Network faults are rules in one router between the nodes' namespaces. Rules in each node would take
effect one after another, and a partition would start as a different fault.

## What it found

Of the first 48 scenarios, 47 passed at the first try. Most defects needed two things at once.

| Found by | Defect | Fix |
|---|---|---|
| All but one killed | The survivor was refused a regroup. A refused connection might be a firewall, so those exits did not count as witnessed. | Refusals are weighed again when any connection to that host closes in good order, or when all watches have. |
| Reading the records | Leavers and those past the pause limit were said to have "exited without leaving the job". | The first true cause is kept. |
| A one-way cut just after start-up (8 of 12 runs; then 0 of 12) | The peer's retransmissions passed for answers. The epoch failed late, and named nobody. | The last message of a watch is acknowledged at once. A peer is vouched for only if it has acknowledged all that was sent. |
| A long stop while making a conveyor (3 of 4; then 0 of 8) | On waking, a process counted its own pause against the connection that it was making, and failed the job. | Only time spent running counts. |
| 5% packet loss with a pause limit | A slow handshake passed for a pause, and a healthy process was named. | The pause limit's clock stands still while the path is in doubt. |
| A stop in the endgame, a crash, and all others leaving | The sleeper's neighbours left just before the verdict, so nobody could tell it. | While a crash is being settled, a leaver waits up to 1 s. |
| A stop in the instant of a crash | The stop interrupted `epoll_wait`. On waking, the process vouched for the dead peer from stale sockets, and got an empty list. | A step polls again after it reads the clock. |
| A one-way partition with a paused node | Two lists on one side: some judged before the word that the paused node was present had reached them. | A verdict over an accused node waits 150 ms longer. That narrows the race and does not close it. |

One fix was wrong at first. Leavers waited for the verdict on any alarm, and that includes the alarm
that their own leaving raises, so the list came out empty. Random runs showed it within a minute.

The tests had defects too. The checker forbade a process past the pause limit to name those that had
named it, and counted leavers as part of a side that was refused. Random jobs forced one hop on more
processes than fit the memory bound, and were told to end while a verdict was on its way.

## Detection times

From the fault until `advance` returned `failed`, over all survivors, under full load, with a timeout
of 2 s. The machine has 32 cores and was not idle.

| Fault | Runs | Median | Worst |
|---|---|---|---|
| Crash of rank 0, 16 nodes x 16 | 5 | 0.31 s | 0.33 s |
| Partition, 16 x 16 | 2 | timeout + 0.13 s | + 0.16 s |
| Partition, 128 x 1 | 1 | timeout + 0.20 s | + 1.07 s |
| Crashes in 1,000 random runs, 28 at once, some amid packet loss | 7,448 survivors | 0.31 s | 2.48 s |
| Cuts in the same | 1,993 survivors | timeout + 0.32 s | + 1.24 s |

The timeout runs from the last answer to keepalive, so a cut can be reported up to about a second
before it has lasted that long. While others were paused, the busiest waiting process used 0.4% of
a core.

Those 1,000 runs took 158 s and delivered 29 billion items. 998 passed. One failure was the
checker's mistake about leavers, and the other a majority that was refused because its newcomers did
not count yet. [16-review-of-fault-tests.md](16-review-of-fault-tests.md) takes that up.

## Still open

- After four crashes within 1.2 s, among pauses, a lone survivor was once refused a regroup, for
  lack of a witness to some exit.
- A sleeper whose neighbours have all crashed, or left a healthy job, can't be told the list.

## On real machines

Eight two-core machines of 16 processes, under full load with a hot target and a 6 s timeout. In one job,
rank 0 was killed, a machine was paused for four timeouts, two machines were cut off, and one was
destroyed. At 58d6690 every promise was kept, over 3 regroups, 148 epochs and 3.7 billion items, with the
clocks set to within a millisecond and 10 ms allowed.

| Survivors told | Median | Worst |
|---|---|---|
| After the crash | 0.31 s | 0.34 s |
| After a cut, beyond the timeout | 0.14 s | 0.16 s |

There were two earlier tries. The first passed only once the clocks' offsets had been measured
([16-review-of-fault-tests.md](16-review-of-fault-tests.md)). In the second the records were gathered by
mistake while the job still ran, so the checker rejected its last epoch, and it proves nothing.
