# What do the mends of wrong answers, lost commits and storms leave open?

These mends answer the cases that were found at 54538ec7 among wrong answers, lost data and the network. Hangs, memory bounds and most other promises were not yet the aim.
[The open bugs](../tests/known_bugs/README.md) has a row and a case for each that is known, and [the changelog](../CHANGELOG.md) has what was mended.

## Still wrong, or can lose a commit

| Bug | What |
|---|---|
| 2630, 2631, 2636, 2638 | Work on the `State` outside a phase, and arguments that come from it, can be repeated or lost by a retry. [Entry 2402](2402-the-start-of-a-phase-is-kept.md) has the attempts: a wider undo broke right programs, and was narrowed |
| 2637 | A replacement can add an earlier phase to the others' present one, outside `run_with_recovery` or with the program's own `regroup()` |
| 1303 | System libraries, and a plugin that is closed before the commit, are not compared |
| 2632, 2633 | The only bridge crashes, calls `leave()` without a `Checkpoints`, or is removed just after paths fail that nobody has used since |
| 2634 | A second run that restores takes the directory, even if it then gives up |
| 211 | Its two races were not attempted |

A total in a global is still short after a loss, and the witness sees only 1,024 updates of one slice.
Not attempted either: the choice of dead paths' ends across generations, a `Checkpoints` that is made inside the retried function, and the loss of all holders during a catch-up.

Three mends made something else worse, and stay because the old bug was a silent wrong answer: 2640, which throws, 2641, which leaves a job smaller, and 2642, which refuses a right program.

## What the testers found

Each was a model that had written none of the code.

| Part | Code | Finds | Mended |
|---|---|---|---|
| A record against the promises: 362 random programs with about 2,500 faults, and 24 jobs of the outside check | 54538ec7 | 5: three wrong answers and two lost commits, all from reading | All, two by a refusal. Other forms of one are 2637 |
| Clients and connectors | 54538ec7 | 7, with no wrong answer | 6. The mend of 2557 cut output short, and was undone |
| The operator's tools | 54538ec7 | 5, with no lost commit | All |
| Resumable phases, drains and tolerance | d360b3eb | 6, of which one was new | 4. The others are 2630 and 2631 |
| Tables, keys and builds | d360b3eb | 8, of which four were right programs that were newly refused | 7. The closed plugin is in 1303 |
| Calls and bridges | d360b3eb | 5, of which three were new or partly so | 3, and one in part. The rest is 2632 and 2633 |
| The later mends | The merge that followed | 9, of which seven were new | 4, and three in part. One refusal is meant |

No tester has tried the mends of the last two rows' finds. [A second reader](verification/changed-tests-for-kept-starts-and-budgets.md) went through the tests that changed.

## The network, against its aims

All figures are of few runs, with hosts as namespaces on a crowded machine. Nothing ran on real machines.

| Case | Aim | Now |
|---|---|---|
| Two of three racks can't reach each other | Only a delay | It goes on after 24 to 28 s |
| A split of 128 hosts on two cores | Told within 32 s | 34 s. It was never told |
| One link of 48 at 250 kbit/s | About 10 epochs in 40 s, as at 08f545a7 | 5. It stood still |
| 100 hosts with one at 500 kbit/s from the start | It runs | No epoch in 60 s, before the last mends |
| 250 hosts, 256 real machines, 1,000 nodes | | Not run |

Late news of the kind of bug 142 still comes in one simulated seed of 1,000 to 2,000. Seed 2078028990 gave late news on an earlier commit, and was not traced. No large sweep of fresh seeds followed the last change to membership.

## What the mends cost

None was timed on a quiet machine, or in a whole job on many.

| Mend | Cost |
|---|---|
| [Updates made equal updates applied](2500-updates-made-and-applied.md) | 6 to 9 instructions an update. That is a tenth of the time in one process with a cached table |
| [A restore gives what was committed](2404-checks-of-commits.md) | A commit over loopback takes a quarter to a third longer |
| [The start of a phase is kept](2402-the-start-of-a-phase-is-kept.md) | Up to twice a container's commit until the phase ends, and a second dealing after a loss |
| [One tolerance](2401-one-tolerance.md) | A repair's busiest link carries 1.0 to 1.1 commits, from 0.4 to 0.6 |
| Shared files are read back | One read of all that a commit links |
| [One budget](2470-one-budget-and-one-search.md) | A dead path gets its detour about 0.5 s later |
| `Paths` looks for repeated nodes | 1.4 to 1.9 times as long |

The figures in the manual are from before these.

## Leads that nobody has followed

- A slice that sends through a `Combiner` fails its witness after every loss, so its phase starts again. The answer stays right.
- A `Gather` of a second `Updates` may escape the refusal of answers that outlast a commit.
- Two MPI teams that share `RELAY_CHECKPOINT_DIR` both resumed one team's commit, in one run.
- The first read after a walk applies the updates that were held back, and so may move what a pointer from that walk shows.
- Ranks with working folders of their own that each load `./settings.py` by its path are probably refused. A module that `LazyLoader` runs may not be compared.
- Python's `all_reduce(2**62)` on three ranks wraps in silence.
- On starved cores, one bridge among 12 hosts of 4 processes with 8 maps has healthy hosts named, as at 54538ec7. Hosts that were taken along with a rack of bridges still ran 25 s later.
- If node rank 0 exits after `leave()`, a rerun with `--min-nodes` might take over the live job. `--resume=N` may count a copy such as `commit-of-NAME.bak`.
