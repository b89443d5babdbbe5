# What fills a slow link among many hosts? Probes of idle links, and TCP's steady retries

## The problem

[One budget](2470-one-budget-and-one-search.md) had bounded the processes' calls, but [a slow host still held a job up](bugs/2783-background-traffic-fills-a-slow-link.md).
We counted the packets on the slow link by kind, with 48 hosts as namespaces and one at 250 kbit/s. It carries 250 kB in 8 s, and an epoch needs about 135 kB.

| In the worst 8 s, towards that host | Before | After |
|---|---|---|
| Calls to its process, with their repeats and resets | 765 | 62 to 142 |
| Calls to its agent, likewise | 480 | 0 to 275 |
| Packets with items | 8 | 30 to 64 |

## What was changed

| Cause | Change |
|---|---|
| Every link of a conveyor that waited was probed every 2 s from both ends. A real host had 1,800 | Above 128 links, a host probes about 32 a second. The tree's links are exempt. An idle link holds nothing up, and the agents watch the hosts |
| TCP's steady retries sent each packet six to ten times while the round trip grew from 0.1 ms to 4 s | Among more than 16 hosts TCP backs off. The agents keep the steady retries below a timeout of 20 s |
| All links of the slow host stalled together | Data that has just got through late on one makes the others patient |
| Each late answer of the agent gave each link a free call, and on a slow path all are late | Only an unusually late one does. Until the host answers promptly, calls are 3 s apart |
| Every agent called the slow one every 1.5 s | Among more than 16, calls that don't help back off to at most 9 s. The last tries stay |
| A late ping put off the probe, which called for the next ping | A slow path's ping waits for as long as a delivery may take |

## What each gained

These are single runs on a crowded machine. All but the first two rows have the first and the last four changes.

| Code | Epochs in 40 s | The first came after |
|---|---|---|
| 08f545a7 | 3, 3 | 18, 17 s |
| Before | 4 | 19 s |
| With steady retries everywhere | 4 | 18 s |
| Without the agents' | 4 | 16 s |
| Without the links' too, as it is now | 5, 4, 4, 5 | 12, 14, 15, 8 s |
| And with no link ever calling, as a bound | 6 | 9 s |

**The aim of 10 epochs was wrong.** It was the link's rate divided by the items, and 08f545a7 had never been run. What remains is the recovery from losses, since an epoch's burst overflows the queue.
100 hosts with one at 500 kbit/s from the start now have their first epoch after 20 s, and then one every 6.5 s.

## What failed

- Fewer calls alone gained nothing. The kernel repeats each call five times, and each of those is answered.
- **One probe for each pair of agents** was not built. The kernel dates the answer to a probe, but not a probe that it receives. So the other end would know nothing after a pause, and a probe shows only one direction.
- **A split of 128 hosts on two cores** is still told late when other work crowds those cores. Each agent then gets a step every 2 to 4 s, and the answers of thirds come too late to count.
  At a load of 300 on 32 threads nobody was told within 50 s, and with 08f545a7 only 20 of the 128. On four cores it took 37 to 44 s. On 256 real machines it takes 30 to 33 s.
  Half of the agents' messages were questions about presence, which every busy agent put to every other, and most of the rest were questions to thirds that had answered late.
