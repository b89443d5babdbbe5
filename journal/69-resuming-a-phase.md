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

## The targets have not been shown to be met

At 16 x 16, with 16 million updates a process, the machine was too busy to tell. The plain phase took 23.8 and 34.4 s
in two runs. Between them `--resume` took 13.5 s without a fault, 19.2 s with a process killed after 6.8 s, and 23.5 s
with one killed after 12.2 s. All were verified. Taken at face value, a loss costs 1.4 and 1.7 times the resumable
phase, which would miss the target, but the same program differed by 1.4 times from one run to the next. This needs
an idle machine. If replay does prove slow, suspect the division that finds an index's old owner, and the rounds that
are nearly empty but still wait for everyone.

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
