# What do the last changes gain on real machines?

## The questions, written before the runs

1. Were idle probes and the tree's third level what made an empty epoch take 203 ms on 500 machines? One machine has no tunnels, and no host that stalls.
2. Do the new rule for dealing slices again and parity for smaller parts bring a resumable phase there within 1.2 times a plain one, and a kill within 1.35?
3. Is the final count on 256 capped machines over twice as fast as 08f545a7, in three runs in turn? What do faults at its peak cost, and do 4 million appends now fit?
4. Does the full size of 80 million updates still verify, and how long does it take?

Every run below that ended was verified. [The records](../bench/results/scaling/phases.jsonl) are those from g to m. In every run some machine had 40 to 62% of its time stolen.

## 256 machines at 160 Mbit/s

| 4 million counts, resumable, with the commit | Seconds |
|---|---|
| a91dc145, in turn with the next | **47.9, 53.9, 51.5** |
| 08f545a7 | 138.8, 138.2, 139.8 |
| 5192013e, before and after the next | 59.2, 65.5 |
| a91dc145 again | 51.5 |

**The phase is 2.7 times as fast, and 2.56 in the worst pair.** The limit is 20 s. We first took 51 s for a regression, since [other machines](1951-faults-at-the-peak-on-real-machines.md) had given 38. But 5192013e is slower still on these.
We did not time the changes between the two by themselves. The stop that deals the last slices again was reckoned at 12 to 15 s before them, and 6 to 7 s in the calm runs after.

| A fault at about 10 s, one run each | Seconds | Over 51.5 | Where it went |
|---|---|---|---|
| A reset every 5 s, from the start | 47.9 | 0.93 | |
| Three dead paths | 71.6 | **1.39** | Nobody was lost, and no epoch failed. It had been 1.06 on other machines. Not traced |
| One machine's processes are killed | 77.4 | 1.50 | 11 s were lost, connecting took 4.5 and the restore 2.0. The phase then took 60 |
| A drain | 84.3 | **1.64** | 25 s of work, two regroups with 9 s of connecting, and then 49 s, so no slice seems to have been kept |
| A machine is destroyed | 112.5 | 2.18 | The timeout of 30 s, 4.5 s to regroup and restore, and then 67 s |

**That drain cost more than the kill.** On the earlier machines it had stopped for a snapshot and cost 1.4. We did not trace the difference.

**Appends** now fit at 4 million a process: 141 s of pushing and 94 s for the commit, with a peak of 2.3 GB. Both are probably the hot list's link. 08f545a7 did not run at that size.

## The full size

80 million counts on 256 machines of two cores, without a cap, took **183.8 s** at e2e963c9 and 415.3 s at 08f545a7. That is one run each, and 2.26 times as fast.
Other machines had given 159 and 421 s at 72acf60f, so we can't say that the later changes gain here, nor rule out that they cost. The phase stopped once for a snapshot and once to deal again, and its commit took 17 s.

## 500 machines

1,000 were refused again. 64ee4c41 ran first, and then f41bce5c, which adds [the head start in a rush](2222-a-slow-host-in-the-rush.md).

| | 64ee4c41 | f41bce5c | Floor |
|---|---|---|---|
| An empty epoch, ms. 5192013e took 195 | **137** | | 50 |
| ... with a timeout of 600 s | 73 | | |
| The first restore, s | 1.7, 1.7, 2.3, 4.2, 1.5 | 3.9, 2.8, 2.2, 2.5 | 2.5 |
| Two million counts and a commit, s | 26.0, 30.3 | 33.1 | |
| ... resumable | 28.6, 37.4 | 27.4, 28.6 | 1.2 times |
| ... with one process killed | 40.0 | 44.7 | 1.35 times |

- **The agents' probes are about half of an empty epoch,** so that guess was half right. The rest is probably the slowest machine, and misses the floor by itself.
- The first restore has a median of 2.3 s, and three of nine runs miss the floor. That is from when the last node began it; rank 0 logged 2.9 to 3.4 s for the first three.
- A resumable phase is no slower than a plain one in the medians. Its worst pair is 1.24.
- **A kill costs 1.40 and 1.56 times the median.** Connecting again takes 4.5 s of that.
- **The emulation of 1,000 nodes did not start.** One machine had 57% stolen, and handled seven times as many segments as the others. Only 69 launchers had the job's descriptor before their timeout.
  Each core had twice the probes that one of 1,000 real machines would. The earlier emulation had got further, so we can't rule out a regression.

## The rig, on a quiet machine

Nine runs of 64 x 4 at 40 Mbit/s filled 85.7 to 89.0% of the link, with a median of 88.3. 08f545a7 had 67.7 to 70.3%, and raw TCP 73 to 83. The larger shapes did not end within the time that we had given the series.
