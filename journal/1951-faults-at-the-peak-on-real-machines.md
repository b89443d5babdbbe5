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
  So the job formed after 6 to 30 s. Those connections now retry at a steady pace. We had suspected the `State`, since the slowest starts happened to have one.
- An empty epoch took 46 ms, from 105 on other machines [before two changes](1821-why-an-empty-epoch-is-slow-on-many-machines.md).

## The next questions, written before the runs

4. Do kept connections, the new pace of stops and leaving at a commit cut those costs on the same number of machines? Over loopback, connecting costs little and no machine is slow.
5. Do appends work at this size? They have never run on more than one machine.
6. Does a job form, count, and get through a loss on 1,000 machines? Only 500 have been tried, and a link's credit is smallest there.
