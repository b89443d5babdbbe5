# Resuming a phase: replay with receipts, or commit in slices?

## The problem

A loss at 90% of a phase cost that 90%. The target is 1.05 times the plain phase without a fault, and 1.25 times
with one, at 16 x 16 emulated. Each update must still count exactly once, through several losses.

## Two designs

**Committed slices.** Cut the phase into 16 parts and commit after each. It needs nothing new, and works for any
program. But every commit copies the whole state.

**Replay with receipts.** Commit nothing meanwhile. After a loss each survivor saves its part as it is, with how
many updates it took from each sender, which by P1 are a prefix. The ordinary restore deals those parts out, and
takes the lost ones from the last commit. All input is made again, and what is in the state already is skipped.

Both are in the commit "Add relay-bench --resume, with committed slices as a second design", where `BENCH_COMMITS=16`
chooses slices and `BENCH_ENTRIES` sets the table's size. Seconds for 16 million updates a process, with 64 processes
as 16 emulated nodes, on 12 hardware threads of a shared machine. **Each figure is a single run.** All were verified.

| Table of a process | Design | No fault | A process killed at 90% |
|---|---|---|---|
| 512 KiB | Slices | 2.89 | 3.40 |
| | **Replay** | 2.78 | 3.51 |
| 16 MiB | Slices | 12.15 | 13.67 |
| | **Replay** | 3.31 | 5.93 |

With a small table the two can't be told apart. With one that is a sixteenth of the traffic, slices took 3.7 times as long.
Replay's loss then costs 2.6 s and not 0.7, because [a restore moves the whole table](67-what-a-commit-is.md).

Replay was kept, since real k-mer tables are gigabytes. Slices were removed from `relay-bench`, but a program gets
them from `State::run`, and the documents say when to prefer that.

## What a loss costs

Seconds for the main job, in turn, and all verified. Each row is one pass of `bench/scale/run.py`.
[resume.jsonl](../bench/results/scaling/earlier/resume.jsonl) has the records of the real machines.

| | Commit | Plain | `--resume` | Killed at about 50% | Killed at about 90% |
|---|---|---|---|---|---|
| 16 x 16 emulated, 78 million a process | 087a9d4 | 20.12 | 19.42 | 24.66 | 23.76 |
| | | 19.92 | 21.27 | 25.18 | 25.99 |
| | | 21.73 | 20.54 | 26.61 | 25.97 |
| 64 one-core machines x 16, 4.5 million | 5ff1657 | 26.79 | 27.40 | 33.28 | 31.30 |
| | | 24.46 | 25.82 | 31.72 | 34.07 |
| | | 25.73 | 26.25 | 32.37 | 31.20 |
| The same | 087a9d4 | 23.77 | 25.70 | 28.58 | 29.68 |
| | | 25.53 | 26.15 | 30.30 | 28.96 |
| | | 25.48 | 25.66 | 29.62 | 29.27 |

With a machine destroyed at 85% the phase took 55.68 s, of which 28.36 went by before anyone was told.

Traces of single runs showed where the time went.

- **Rounds.** Each cost about 30 ms emulated, in a replay too, and 90 ms on the machines. There 16 rounds made a phase of
  10 s 1.15 times as long (d4d3e44). Many had been chosen so that the last would be short, since after a loss it has the few
  slices that are left over. Those now go to different nodes, where each has the node's cores and network to itself, and four rounds do.
- **Padding.** A restore sent every owner a message for every shard. At 1,024 processes that was 8 MiB of cells for a table
  of 512 KiB. Small shards now go together, in smaller cells, which is the difference between the two series.
- **Making conveyors** takes 0.3 s each emulated, and 0.5 to 0.8 s on the machines. An attempt made three, and now makes two.
- **Replay** takes 3 ns an update, a tenth of the emulated phase. It no longer divides, but that was not measured by itself.

About 4 s are left on the machines: 0.3 to be told, 0.6 to regroup, 1.6 for the conveyors, 0.7 to restore, 0.5 to replay
and 0.3 for the last round and its commit. The target of 1.15 would allow that in a phase of 27 s. Keeping links through a regroup is the next step.

One simplification failed. Receipts were saved in every commit, to be rid of a special case, and those of an earlier
phase came back with a lost rank's copies. The tests of several losses caught it. A receipt now names its phase.

## How does a count become a position?

A target knows how many updates it took from a sender, not where in the input they were.

| Way | Why not |
|---|---|
| One stream a sender, counted from its start | One stand-in must send all that is left of a lost stream: 1.5 times the phase for a loss at 50%. If several share it, each must make all of it, and after the next loss also all that its victim made. |
| A position in every update | A quarter to a half more bytes, without any fault. |
| A marker between slices | It needs an escape value in the item, or a second conveyor that may lag behind the first. |
| **A round: one epoch in which each process sends one slice** | It costs an empty epoch and a wait for the slowest, for each round. |

These were weighed on paper. With rounds, only the one that failed needs counts, and a slice can go to anyone.
Counting is one test for each batch of arrivals in a program that does not resume.

Several losses need nothing more. Each restore commits again, with the list of the attempts so far, and an update
is sent if it passes each attempt's counts in turn. That commit also goes to the directory, so a new job can go on
in the middle of a phase.
