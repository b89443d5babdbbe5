# The promise check with counts

A model that had written none of the code repeated [the last check](promises-with-joins.md), and wrote a client for hash maps that add integers.
All ran on ten cores of a very busy machine, with fresh seeds.

## Counts

The client follows the manual, though its author had seen the container's headers. It records what it sends in a shared file, outside Relay, and compares
every key after each phase. With a `State` it compares a weighted sum of all entries instead. A planted extra addition was caught both ways.

It draws hot owners that may change, hot keys, amounts of 0, 1, -1, -2 and any size, all eight integer types, `try_update`, handlers, walks, thread handles,
a plain conveyor with a slow target, gathers, new maps, commits and resumable phases.

| Commit | Jobs | Result |
|---|---|---|
| e9ae36c2 | 25 without a `State` | **2 had wrong contents after `done`, and 3 hung.** |
| 5b0a7704 | 116, of which 17 had 64 to 67 nodes | All 2,897 phases were right: 11 billion additions, through 125 kills, 305 pauses and 27 drains. |

All five faults came in a plain conveyor's loop. A process that waited there before its first update of the phase heard a request for help, and
forgot it as its phase began. It then applied the release as an addition of -2 to a foreign key, or on a new map waited for it for ever.
A short program with a barrier showed each in 3 runs of 3, and neither after the mend. It is now `Spreading.AProcessMayBeAskedBeforeItsPhaseHasBegun`.
The client does not measure what share of keys travelled in bundles.

## Faults

There were 504 jobs at e9ae36c2 and 150 at 5b0a7704. Both times all 44 planted errors and clean runs were judged as wanted.
There was no wrong answer, no undone commit and no hang. All 85 hosts that came with an old, recent or empty disk were kept from committing.
In 12 more jobs all holders left or crashed and only a newcomer stayed, and it had the state each time.

| Finding | Jobs | Whose |
|---|---|---|
| L8: a newcomer with the shared disk was left alone, and the job aborted. | 4 | The judge's. The manual now says so, and the next job had the last commit. |
| G29: half of the nodes, without the lowest, were refused in a cut. | 1 | The judge's. The refusal is right. |
| L9: a late host's `-n` differed from what the job had assumed, and it was refused. | 3 | The product's, as before. |
| G13: among 110 hosts, four launchers died beside four paused ones, and that was told after 3.5 s. | 1 | The product's or the load's. |
| G14: a paused host that could not send was told `excluded` 3.5 s after it woke, and not 2 s. | 1 | The same. |

The excuse for "the state is gone" was wider than P11, since it took a holder that had left for one that was killed. It was narrowed before the second run,
and nobody else has checked that. One job used it: the only host with state was killed while newcomers were being restored. P11's words don't except that, but the manual's do.

## Changed tests

These were read, against faad6222, and not run.

| Change | Verdict |
|---|---|
| Simulator: `is_behind_a_second_cut` | Weaker than P4's words: a list may omit a crash that a later cut hides. It is narrow, and the manual describes the early report. |
| Simulator: `may_miss_farewell` | A new excuse, but fair: it needs an accepted eviction and a cut. |
| Simulator: an order that lay with a sleeper | A little wide. Any order ever given to that agent will do. |
| `may_be_gone` in the checker of commits | Stricter, except that the loss of all heirs excuses. Only the simulator records heirs. |
| `BesideAPhase`, and Python's `SetAside` | As strict, with floats. Integers have a test of their own. None of these holds back a sender of integers in a `State`. |
| `Spreading` | Stricter. |
| `Bundling` | As exact, but it lost its shapes with one process and with several on a node. |
| `test_many_processes` | The old limit holds with two hops. By default it is now 100 neighbours and not 64, which can't fail among 101. The plan's test drops that limit for lone processes too. |
| The benchmark's spread and bundled count | A little weaker: it is verified, but no longer compared with a plain run. |
| `stripe_test` | Weaker: 7 rows and not 6 on eight nodes, changed with the placement. Two more shapes and a test of peak memory offset that. |
| `test_slow_hosts` runs alone | The assertions are the same, and its premise needs even hosts. But L10 is no longer tested under load. |

## Threads that apply updates side by side

Another model checked 43f4219b from the documents, on four shared cores. It ran 33 jobs of 1 to 8 processes with 2 to 13 threads, and compared
2.39 billion updates with a replay. All were exact, also through 10 kills, and a planted extra update was caught. It did not try resumable phases or bundles.
