# Status and statistics

## The problem

The only view into a running job was the line that a long wait logs. A view is needed most when
processes are paused or lost, and under `srun` there is no launcher of ours to ask.

## Asking

| Option | Verdict |
|---|---|
| Through the launchers | There may be none. Not built. |
| Sums up a tree of control threads | A paused process hides its subtree, so the tree needs timeouts and detours at each level. Not built. |
| The asker calls every process | Chosen. Silence names exactly one rank, and a process keeps no state for an asker. |

Processes give only running totals. The asker takes two readings and subtracts, so no process keeps a
window of recent rates.

To find the job and be let in, we weighed a file under `/tmp` (stale after a crash, and private to the
job under some Slurm set-ups) and one more listener that checks the caller's user (mute while the
process is paused). We chose a nameless file that each process holds open, read through `/proc`. The
kernel checks the user, and nothing is left to clean up.

With 4,096 processes on 256 emulated nodes, all on 20 cores, an answer took 14.3 s, and 12.5 s with one
rank stopped, which it named. The asker had other cores. On the same 20, against 4,096 runnable
processes, it had not answered after 85 s. It reads `/proc` for every process of the host, so we
expect less on real nodes, and have not measured that.

## The file

The lowest rank that is still there writes it. Asking the others is not enough, since they may have
left. Waiting for them is not enough, since they may stay for hours. So those who leave first hand
their figures in, and the writer asks the rest. In the run above, with rank 0 killed, all 4,095
survivors were in the file, which took 1.4 MB. From the kill to the last exit took 44 s; we did not
separate the statistics' part in that. The writer then searched all ranks at each arrival, and now
only counts.

## Cost

A porter adds to a counter for each buffer, and `advance` compares the time with that of the next
sample. The machine was shared, so the spread is wide.

| | Before | After | With `--stats` |
|---|---|---|---|
| 32 processes on 8 nodes, million updates a second: median of 5 (range) | 411 (374-434) | 423 (413-436) | 409 (311-424) |
| One process, 50 million updates: CPU seconds, median of 7 | 0.311 | 0.312 | 0.313 |
| One process, 300,000 empty epochs: the same | 0.087 | 0.093 | 0.122 |

So the main job shows no cost. An epoch costs 20 ns more, or 120 ns with statistics.

## A wrong guess

At first a sample took the last turn's state, idle or not, for the whole 10 ms. A short idle turn is
often followed by a long busy one, which was then counted as blocked. The waiter already reads the
clock after each turn, so it now adds up the idle turns themselves.

That left a second mistake. Idle time was counted up to the end of the last turn, and a sample ended
at the start of the next call. The program's own time between the two fell into one sample or the
other, and what was left over passed for work. On two busy cores, one slice in ten of a plain stall
showed over 2% of work, and a stall of 3 s was reported as up to five, or once in CI as none. A
sample now ends where the count does, and the same stall is reported whole in 12 runs of 12.
