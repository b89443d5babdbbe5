# What do ordinary faults cost the phase on 256 real machines?

## The questions, written before the runs

1. Resets, a dead path, a drain and a destroyed machine have met the new links, chains and snapshots only between namespaces. Does the resumable count get through each at its peak, and at what cost?
2. Why does a cap on the links make the start five times as slow? Rank 0 sends only 20 MB then, which is a second. Namespaces don't show it.
3. What do a resumable phase's stops cost where some machine is always slow?

These need the job's real width, since the costs are those of its slowest machine.

## At 494bcb61

256 machines of one core and 16 processes, capped at 160 Mbit/s, with 4 million counts each and a commit. One run of each, and all verified.

| | Seconds | Over a calm one | Where it went |
|---|---|---|---|
| Not resumable | 48.9 | | Half had pushed all at 22 s, and the last at 41. The commit took 5.9 s. |
| Resumable, calm | 59.6 | 1 | Two stops: after a quarter of the slices, and to deal the last 3% again |
| A link is reset every 5 s | 59.6 | 1.00 | Twelve resets, and no epoch failed |
| Three dead paths | 63.1 | 1.06 | No host was lost |
| A drain at 6 s | 82.3 | 1.38 | Two regroups and restores, 12 s; a replay, 6 s |
| A host's processes are killed at 5 s | 88.8 | 1.49 | Connecting, 4.2 s; the restore, 3.0 s; then 74 s with three stops |
| A machine is destroyed at about 21 s | 121.7 | 2.04 | The timeout, 30 s; connecting and the restore, 10 s; the replay, 7.6 s |

A watcher on the first machine took some of its core during the second and third of those.

- **A stop costs 5 to 7 s here, where Relay reckoned under 1.5.** That was the largest part of both the calm phase's excess and a kill's. Repairing took only 0.2 to 0.4 s.
- **The slowest machines set the time.** Two had half of their core stolen and no idle time, while the median one was 40% idle. Half of their work is the tunnel's.
- **The slow start is the rendezvous' burst.** It sends the job's descriptor of 90 KB to all hosts at once. The cap dropped most, and TCP backed off four times on the last twenty connections.
  So the job formed after 6 to 30 s. We had suspected the `State`, since the slowest starts happened to have one.
- An empty epoch took 46 ms, from 105 on other machines [before two changes](1821-why-an-empty-epoch-is-slow-on-many-machines.md).

## The next questions, written before the runs

4. Do kept connections, the new pace of stops and leaving at a commit cut those costs on the same number of machines? Over loopback, connecting costs little and no machine is slow.
5. Do appends work at this size? They have never run on more than one machine.
6. Does a job form, count, and get through a loss on 1,000 machines? Only 500 have been tried, and a link's credit is smallest there.

## On 256 other machines

The same phase and cap. The runs are in their order, and all that ended verified. [The records](../bench/results/scaling/phases.jsonl) have their steps.

| | Commit | Seconds | Where it went |
|---|---|---|---|
| Resumable | 8ee7f90f | **38.1** | One stop, at 29 s, to deal the last 2% again |
| A host's processes are killed at 8 s | 8ee7f90f | 60.0 | Connecting and the restore, 2.2 s; a needless stop for a snapshot, about 9 s |
| A drain at 9 s | 8ee7f90f | 52.4 | A stop, the hand-over 1.0 s, one regroup 2.2 s, a replay 4.3 s |
| Not resumable | 8ee7f90f | 46.4 | Half of one machine's core was stolen, and nobody could make its slices. The commit took 6.5 s. |
| Resumable | 494bcb61 | 58.6 | Two stops |
| Resumable | 8ee7f90f | **37.5** | As the first |
| Resumable | 08f545a7 | **122.4** | |
| Resumable, with a key | 362759bb | 50.1 | The machines' cores are the limit |

So the phase is 3.2 times as fast as at 08f545a7. The most that was stolen from one machine went from 33% to 55% between these runs, which alone moves the time by a third.
The rule for stops was changed after them, so that the killed run should make none. That has not been timed here.

| Where the time of the two calm runs went | |
|---|---|
| The limit, for 400 MB a node at the cap | 20 s |
| The slices, until the stop | 29 s |
| The last 2 to 3%, and the commit | 9 s |
| The median machine computed for the job | 17% |
| ... was in the job's system calls | 7 to 8% |
| ... in the tunnel and interrupts | 30% |
| ... had stolen | 8% |
| ... waited | 36 to 38% |
| The busiest machine waited | 4 to 5% |

**The start.** To have the rendezvous' connections retry at a steady pace did not help: the first update still came after 14 to 38 s, since all retry in step. It now sends to a few hosts at a time, and three starts took 7.8, 8.0 and 9.4 s.
The rendezvous still sends bytes in proportion to the square of the job. The agents could pass the descriptor on.

**Appends.** At 4 million a process the hottest list has 0.9 GB, and its owner was killed for memory at 2.4 GB, so that run did not end. At half a million they took 34.6 s, and 39.5 s at 08f545a7.
The commit took 18.5 s of that. We take it to be that one list's, whose owner peaked at 744 MB, for 527 before.

## On 500 machines

1,000 were refused. These had no cap, and ran 362759bb with 2 million counts in each of 8,000 processes. 08f545a7 did not run on them, so "before" is from other machines.

| | Seconds | Before | Floor |
|---|---|---|---|
| An empty epoch, the mean of 200 | **0.203** | 0.110 | 0.05 |
| The first restore, of nothing | **3.7 to 5.6** | 7 to 8 | 2.5 |
| Not resumable, with the commit | 27.2, 27.7 | | |
| Resumable | 33.7, 37.9: **1.2 to 1.4 times** | 1.5 | 1.2 |
| ... with one process killed at 7 s | 53.7: **1.5 times** | 1.8 | 1.35 |

**All four floors are missed.**

- During the empty epochs the median machine handled 2,800 TCP segments a second, and the first 7,500. That one was idle for a third of the time, and one with half of its core stolen for a fifth.
  The waves need a few dozen a second there. So it is probably the agents' probes, which [grow with the job](1821-why-an-empty-epoch-is-slow-on-many-machines.md). They were not counted apart.
- Each resumable run stopped to deal under 1% of the slices again, after 24 to 25 s, where a plain phase had finished after 21 to 22. The rest and the commit then took 10 to 12 s, where a commit alone took 6.
- One killed process made its node narrower, which moves it in the grid. Connecting then took 4.6 s, as long as at the start.
- **With two launchers a machine,** an emulation of 1,000 nodes of 8 processes, the job formed, and its first restore took 32 s. The count did not end within the limit of 150 s, and two machines stopped answering anybody.
  279,000 segments were retransmitted. Each had four times the probes of the runs above, and twice those of a real one among 1,000. We did not trace it further.
