# Does a job start, and get through losses, on a thousand real machines?

## The questions

One machine has shown that 1,000 launchers start, and that hosts with dead pairs among 250 namespaces are left out. It can't show
what our large clusters do: beyond 256 machines, the first packet to a peer that has been quiet for half a minute is delayed, by seconds if
many start at once. The [sparse mesh](113-a-sparse-mesh.md) dials most peers only when something is wrong, which is just that case.

1. On 272 machines, the fewest that behave so: do the start, a kill, a drain of five and a destroyed machine work with the sparse mesh, and
   what does each cost? This also tries the series before the large run, which costs six times as much.
2. On 1,000: does the job start within a minute with `--min-nodes 950`, verify a phase at 0.6 of raw TCP, tell a kill within 5 s,
   and finish a resumed phase through a destroyed machine?

No more than 500 machines could be had on the day, so the second question is put to those, with `--min-nodes 475`.

## The answers

Machines had one core each, for 16 processes and a tunnel. These are single runs in seconds, and [the records](../bench/results/scaling/earlier/272-and-500.jsonl) have the rest.

| | 272 machines, b3cc6136 | 500 machines, 51e421e0 | Wanted |
|---|---|---|---|
| Start | 4.0 | 6.4 | 60 |
| 2 million updates a process | 13.3; with lanes 13.7 | 16.9, 17.5 | |
| Raw TCP, run just before or after | 8.8, 7.3 | 12.1, 9.7 | |
| Share of raw TCP | 0.66, 0.53 | 0.71, 0.55 | 0.7 at 256; 0.6 at 1,000 |
| A kill is told to all; the regroup | 0.7; 2.2 | 0.8; 7.0 | 5 |
| 4 million, resumable | 25.9 | 38.2 | |
| ... a machine destroyed | 41.0, or 1.58 times | 57.2, or 1.50 | 1.45 |
| ... 2% of the machines drained | 39.2, or 1.51 times | 60.5, or 1.58 | a goal of 1.1 |

**Two machines went bad by themselves**, just before the last step on 500. The cluster's own monitor said that ten machines could not reach
numbers 328 and 350. Relay left out exactly those two, told them why, and started after 25.6 s. That job then got through the destroyed machine, with the right answer.

**The two kills are not fully checked.** The machine that we destroyed later took its records along, so the checker's verdict is a failure. It found nothing
else wrong. Fetch before destroying. Every phase verified. The checker had also become cubic, and took over 13 minutes until it kept an interim's seats.

**Raw TCP varies more than Relay does**, and its second run was a fifth faster both times. Against that one we are at 0.55.

**The slowest core sets the pace.** On 272, the median machine was idle for 41% of the phase, and the busiest for 1%. The host took up to half
of a machine's core. At the median an item cost 42 ns in the job's user code, 25 in its system calls, and about 130 in the tunnel and the
kernel's interrupts. Raw TCP cost 95 to 128 in all. So the share is about the ratio of processor times, and only cheaper items and fewer packets can raise it.

**A drain was no cheaper than a destroyed machine**, which we had not expected. It saves the 8 s of silence, but pays for two regroups, and
everything that grows with the job is slow when 16 processes share a core. On 500 it cost 22 s:

| Part | Seconds |
|---|---|
| From `relay drain` until the epoch had failed, in which work went on | 3.2 |
| The hand-over: connecting, and moving | 1.0, 2.3 |
| The restore: connecting, planning, repairing, dealing, saving | 1.3, 1.3, 0.2, 1.7, 0.5 |
| Not timed: two regroups, the program's own conveyor, and the unfinished part of the round | the rest |

A destroyed machine cost 19 s: 8.9 until it was told, and 5.2 for the restore. Between the two runs, restores stopped sending zeros
and the hand-over's generation stopped making conveyors. The sizes differ, so these runs don't show what that gained.

## What is left

1. The run on 1,000. The series is `start`, `tcp`, `uniform`, `kill` and three of `resume`, each with `RELAY_MIN_NODES`. It cost 37 core-hours on 272, and 112 on 500.
2. A drain with one regroup, and a `State` that shares a conveyor with its containers.
3. The regroup after a kill tripled when the machines doubled, and has no profile.
4. The yardstick needs every pair, so a machine that goes bad after the step `start` fails it.
