# What does the release leave open?

[The open bugs](../tests/known_bugs/README.md) have a row and a case each.

## Wrong answers and lost commits

| What | Why it stays |
|---|---|
| A total that slices keep in the program's own memory is short after a loss. At 08f545a7 it was right after a loss in mid-phase | [No rule tells it from a program that must not make its slices again.](2240-a-total-in-the-programs-memory.md) |
| Slices that depend on the job's size no longer add up after a loss | Finished slices are not made again, so nothing is left to compare |
| A program that never resumes can add to half a phase through `local()` | [Only updates are refused.](2243-a-plain-phase-on-half-of-one.md) |
| A newcomer differs in a file of the system's, or in a late module that no survivor has loaded (1303) | [Each rule refuses hosts that have had a security update.](2204-system-files-stay-uncompared.md) |
| SIGTERM or `leave()` at the only bridge between the other hosts can end the job (2201) | [Neither can be refused.](bugs/2201-the-only-bridge-is-drained.md) |
| Bug 211's other causes have a majority refused | [Each takes several faults at once.](2202-bug-211-by-likelihood.md) |

## Floors that are missed

| | Now | Floor | Entry |
|---|---|---|---|
| An empty epoch on 500 machines | 137 ms | 50 | [2301](2301-the-final-runs-on-real-machines.md) |
| A kill on 500 machines; among 32 namespaces | 1.4 to 1.6; 1.59 | 1.35 | 2301, [2244](2244-the-floors-of-keeping-the-state.md) |
| Many small phases with maps; their commit over a full one | 1.3 to 1.6; 0.28 to 0.34 | 2.2; 0.2 | 2244 |
| A link at a tenth, with `--drain-slow` | 2.5 to 2.6 | 2.5 | 2244 |
| Counts with a core each; a struct | 1.15 to 1.34; 1.32 to 1.37 | 1.3; 1.4 | [2282](2282-the-floors-of-the-owners-side.md) |
| An item without a table | 20 ns | 16 | 2282 |
| Kept runs of k-mers; the pipeline through kills. Not timed again | 2.3; 2.5 | 1.4; 4 | 2282 |
| The link's share at 128 x 8; 64 machines without a cap. Not timed again | 83%; 1.0 to 1.1 | 88%; 1.25 | [1800](1800-turns-and-shares.md) |
| Over loopback at 256 x 16; empty epochs and replies at 16 x 16 | 0.84; 0.92 to 0.93 | 0.95 | [2300](2300-shares-on-a-crowded-core.md), [the runs](../bench/results/current.txt) |

These hold only in the median: appends at 2.51 for 2.5, the rig's 88.3% at 64 x 4, and the first restore's 2.3 s for 2.5.

## Slower or weaker than at 08f545a7

- A short resumable phase, or one whose table is as large as its traffic, may save nothing. A drain on 256 machines once cost more than a kill.
- Twenty random losses among 256 nodes take a commit in 90% of the draws, from 33%. From 30 nodes on, [smaller states](2242-parity-for-small-parts-of-a-wide-job.md) now have those odds too.
- Above 100 hosts, a path that is dead when a conveyor is made gets its detour after 2 to 4 s. [A very slow host](2222-a-slow-host-in-the-rush.md) can still make connecting collapse, which has a line in the limits and no case.
- A table of which a quarter changes in each phase commits 5% slower over loopback. Lists of one element that are read as vectors take 1.05 to 1.5 times as long.
- Relay may name both ends of a dead path to keep a commit, and a host that only paused hosts reach.

## Built in part

Connections are handed on, but each conveyor that exists has its own. A restore commits everything again, and an interrupted commit keeps nothing. `leave()` and a slow host take two regroups.
`relay-kmer` shares only the inner code of the two libraries.

## Seen and not traced

- At a load of 150 to 200, [an independent check](verification/promises-after-the-last-fixes.md) saw a cut told after up to 95 s, where 32 are promised, and stalls of up to 57 s. 5192013e did the same, and quieter cores did not.
- A refused drain of several hosts may drain some of them. The manual says so.
- One process that was refused memory ended by `std::terminate`. One seed breaks the rule on seats, probably by a mistake of the checker's.
