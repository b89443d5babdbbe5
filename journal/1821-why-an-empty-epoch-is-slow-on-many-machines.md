# Why does an empty epoch take 110 ms on many machines?

## The problem

It took 110 ms on 500 real machines of one core and 16 processes, where 256 machines had once taken 20. Its six crossings of the network need under 4 ms.
On one machine 4 x 16 takes 0.6 ms, and nothing there showed the cause. So these are from 256 real machines, with temporary switches.

## What it waits for

Single runs of `relay-bench --items 0`, of 200 epochs, or 100 in the last three rows. Times are ms between two epochs' ends at the root.

| 256 x 16 | Mean | Least | Median | 90% | TCP segments of the median machine |
|---|---|---|---|---|---|
| As it was | 105 | 21 | 74 | 211 | 51,500 |
| Nobody yields at the end of an epoch | 98 | 19 | 55 | 229 | 47,200 |
| Hardly any keepalives, by a timeout of 600 s | 80 | 22 | 62 | 138 | 24,800 |
| Both | 67 | 20 | 48 | 122 | 18,800 |
| Only each node's first process yields | 118 | 20 | 85 | 230 | |
| Nobody yields, and 8 children in the tree for 16, so one more level | 103 | 22 | 70 | 188 | |
| As it was, with one process a machine | 63 | 17 | 40 | 124 | |

**It is not the job's size: 256 machines took 105 ms on that day too.** The quickest epoch of every run took about the 20 ms that were once the mean. Three things make up the rest.

1. **The slowest host.** In every run some machine had 41 to 58% of its time stolen, although the median machine was idle for 77 to 89%. `done` needs a word from every
   machine, so an epoch lasts as long as the worst stall among them. That is what remains with one process a machine, and no design that keeps P3 avoids it.
2. **Keepalives were over half of all packets,** and they come in bursts, since the connections were made together. They made much of the tail. A machine has two connections to each other agent,
   probed every 3 s, and one to each other node for each conveyor, probed from both ends every 8 s even if that conveyor is idle. A packet costs about 0.1 ms in these machines' tunnel.
3. **Yielding.** At the end of an epoch a process on a shared core yields for 8 ms before it sleeps. Here it always slept in the end, and meanwhile took the core from the process that passes the waves on.
   The root's job spent 40% of its core so, and 2% without.

## What was changed

- **A process stops yielding once most of its recent waves outlasted the yielding,** and starts again when they are quick. Never to yield is wrong where the waves are quick: at 4 x 16 on four cores the median went from 0.58 to 1.29 ms.
- **A link that nobody waits for is probed once a minute.** Its next examination in an epoch probes it at once, so a silent link is noticed as soon as before.

Neither touches the endgame, its messages or its model. **They have not been timed together on real machines.** The table suggests a mean of about 80 ms on that day's machines, so **the floor of 50 is missed** there.

## Wrong guesses

- We expected the third level of the tree, which begins at 274 nodes, or invitations that lapse after 100 ms. But 256 nodes were as slow. A lapse does make a slow epoch's successor two crossings longer.
- We expected smaller families to help, since a parent pays for each packet. One more level was no better, presumably since more machines then have to be running three times an epoch.

## What stands in the way

1. The agents' probes are what still grows with the job: by calculation, 1,300 packets a second on each of 1,000 machines. They could be spread over their 3 s, and a pair of hosts could share one probe.
2. Two levels up to 1,000 nodes, with up to 63 children for each witness, would expose fewer machines. It needs room in the plan, and was not timed.
3. Compare only runs that were made in turn on the same machines, and give the median and the least beside the mean.
