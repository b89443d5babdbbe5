# Where does the time of the customer's phase go?

## The question, written before the runs

The resumable count of 80 million updates a process, with its table and its commit, has never run on 256 machines. How far is it from what their links and cores
allow, and is the rest spent working, in a tail, or waiting? One machine can't say: it has no tunnels, no slow machines, and not the memory for 4,096 tables.
Sixteen tables with their commits need 5 GB, so the machines have two cores and 8 GiB.

## Before the link, the tables and the commits were rebuilt

This is 08f545a7 on 256 machines of 16 processes, without a cap, at a twentieth of the size: 4 million updates a process, and then a commit. It verified.
We stopped the full size after 150 s, since at 19 MB/s a node it would have passed the limit that we had given it, and other runs were waiting for machines.

| Step | Half of the machines had ended, s | 90% | The last | MB from a node |
|---|---|---|---|---|
| Pushing | 12.8 | 14.5 | 28.5 | 330 |
| Finishing | 29.4 | 29.4 | 29.5 | 86 |
| The commit | 45.3 | 45.3 | **45.7** | 128 |

Connecting took another 4.6 s before that, and the first restore, of nothing, 2.8 s.

**The limit** is about 3.4 s. Raw TCP took the median machine 4.5 s for 512 MB. A count needs 5.5 bytes and a key of the table about 9 bytes of parity, which makes 390 MB a node.
With its own slowest machines raw TCP took 18 s, and then the limit is 14 s.

Over the whole run the median machine computed for 9% of the time, was in the job's system calls for 6%, in the tunnel and interrupts for 16%, had 7% stolen, and was **idle for 61%**. No disk was used.
It waited for one machine, of which 68% was stolen and only 7% idle. That one was the last both in pushing and in the commit. In the longer run another was the slowest every half minute.

So it is the tail first: half of the pushing's time is one machine's. Slices that any process can make would spare it its sending. Then come the commit's 16 s for a quarter of the bytes, and then bytes and packets, which are what the slow machine pays for.

## After: the resumable count at a twentieth of the size

These are 256 machines of one core and 16 processes, with 4 million updates each. The versions ran in turn, and every run verified.

| Seconds, with the commit | 08f545a7 | Now | Gain |
|---|---|---|---|
| 160 Mbit/s, calm machines, at 254f4923 | 110.7 | 39.1 | 2.8 |
| 160 Mbit/s, other machines, of which some had no idle time, at 72acf60f | 142.4, 156.4, 159.4 | 58.7, 75.3, 79.5 | 2.4, 2.1, 2.0 |
| ... with one machine's processes killed halfway | | 116.5 | |
| No cap, the calm machines, at 254f4923 | 40.7 | 28.0; not resumable, 25.8 | 1.45 |

**The limit** under the cap is 20.5 s, for the 410 MB that a node sends. So the calm machines were within twice the limit, and the others took three to four times as long.
The two sets differ in their code too: only the later one takes snapshots, which stopped a phase once or twice. We did not time the two codes on the same machines, so **that the snapshots' stops cost part of the difference is not ruled out.**
The older version also took 1.3 to 1.4 times as long on the second set.

| The plain phase without a cap | Half of the machines had ended, s | 90% | The last | MB from a node |
|---|---|---|---|---|
| Pushing | 13.4 | 15.9 | 21.5 | 306 |
| Finishing | 23.2 | 23.2 | 23.2 | 62 |
| The commit | 25.8 | 25.8 | 25.8 | 28 |

- **The commit is no longer the trouble.** It went from 128 MB a node to 28, and takes 2.6 s.
- **Relay's own code now counts.** On the calm machines it has 20% of the median core, which is 80 to 120 ns an update, where one process alone takes 40. Sixteen processes share one cache there.
- **A kill costs 1.5 to 2 times a calm phase,** where the floor is 1.35. The sixteen processes died a few seconds apart, so there were two regroups. Those and the restore took 12 s, the replay 5 s, and the rest of the phase stopped three more times.
- **A cap slows the start,** from 3 s to 17 s, and from 7 s to between 15 and 69 s with a `State`. It is outside the timed part, and was not traced. What the first machine tells all others is the first suspect.
- **The warning that a host sets the job's pace** named a dozen healthy hosts in one phase.

## After: the full size

80 million updates in each of 4,096 processes, resumable, into tables of 20 billion keys, with the commit. The 256 machines had two cores and no cap. There is one run of each version, the newer first, and both verified.

| | 08f545a7, 4 slices a process | 72acf60f, 32 slices |
|---|---|---|
| **Seconds** | **421** | **159** |
| Over the limit of 85 to 112 s | 3.8 to 5.0 | 1.4 to 1.9 |
| Half of the machines had sent 98% of their bytes at, s | 401 | 153 |
| 90%; the last | 405; 411 | 154; 156 |
| The call had returned everywhere | 421 | 159 |
| The median machine computed for | 14% of the time | 24% |
| ... was in the job's system calls | 9% | 11% |
| ... in the tunnel and interrupts | 21% | 30% |
| ... had stolen | 6% | 11% |
| ... was on disk | 0 | 0 |
| ... waited | 49% | 23% |
| The busiest machine waited | 9% | 7% |
| Bytes on the wire for an update | 10.2 | 6.06 |
| The job's processor time for an update, ns | 152 | 87 |
| The fullest process's peak, MB | 531 | 424 |

**The limit** is 7.6 GB from each node, which is 5.5 bytes for a count and about 7 for a key's parity, at the 68 and 89 MB/s that raw TCP had just before and after the newer run.
The shares are for the whole run, of which the tail is only 3%.

**Why the last were last.** The tail is now 5 s. Of the three last senders one had 39% stolen, and the two others 16 to 17%, where the median had 11%. At the end 154 processes were far behind, and the last 329 of 131,072 slices were dealt again.
The older version has a short tail too, but only since all wait for the slowest after each round of slices, and again in the commit. What the waiting is for was not measured apart; we read it from the busiest machine, and from the shorter runs above.

**What stands in the way.** The machines are now busy, so each must be given less to do. Two fifths of their time go to moving packets, which only fewer bytes cut: runs of k-mers need a fifth as many. A quarter goes to the program and Relay,
of which making and reading runs is about a third, going by [its cost on one machine](1830-counts-in-runs.md). The two stops for snapshots cost at least 4 s.
