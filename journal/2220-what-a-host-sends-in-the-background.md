# What does a host send in the background?

## The problem

On 500 real machines the median one sent 2,800 TCP segments a second during empty epochs, and the first 7,500 ([1951](1951-faults-at-the-peak-on-real-machines.md)). We had guessed at the agents' probes, and never counted.

## The count

Each host was a network namespace round one router, on four cores of a busy machine. `relay-bench --items 0` ran, and the kernel's counter of each connection was read twice, 30 to 35 s apart.
For an idle job the processes were stopped, so some links stayed as an epoch had left them. These are single runs at 96 and 264 hosts. As many segments come in as go out.

| Segments sent a second | For each peer, before | After | At 500 hosts, by calculation | At 1,000 |
|---|---|---|---|---|
| The agents' mesh | 0.84 to 0.87 | 0.80 to 0.82 | 430, now 405 | 860, now 810 |
| A conveyor's idle links, on a host that waits for others in the tree | 0.5 | 0.03 (calculated) | 250, now 15 | 500, now 30 |
| ... on a leaf | 0.1 | 0.02 | 50, now 15 | 100, now 30 |
| The rendezvous, on the first host only | 1.3 at 264 hosts | 0.45 | 600, now 100 | 1,100, now 100 |
| Kept connections | 0 | 0 | They are not probed | |

**The first host's largest share was the rendezvous,** which probed every launcher once a second for as long as the job ran. That host is also the root of every wave.
The sums are about a quarter of the real machines' figures, on the first and on the median one alike. Their tunnel probably carries each packet over TCP of its own, which the same counter would see. That was not checked.

## What was changed

- **The rendezvous probes as seldom as the launchers probe it,** which is 50 times a second in all. Only a claim to a seat needs an answer, and that sets off a probe a second.
  A first draft lacked this, and would have given away a live launcher's seat. In a job of over 33 hosts, a launcher that replaces a silent one may now wait up to 5 s.
- **An idle link is probed only from an epoch's second examination.** Any look used to find it needed, and a link that had rested was then probed at once. One with unacknowledged bytes is examined as before.
  Links at rest are probed after 62 to 92 s, and no longer all together.
- **The agents' pings are spread.** Each peer is pinged once a timeout, against replayed answers. All those fell together, and a ping and its reply start both ends' probe timers anew, so the probes fell together too.
  Above 100 hosts a ping now comes up to a quarter of the timeout early. At 264 hosts the fullest tenth of a second went from 216 segments to 70, with a mean of 24 and 19. An agent wakes more often for that, and takes 0.4% of a core for 0.2%.

None of this has been timed here, where a packet costs a few microseconds.

## What still grows

The agents' probes: two segments out for each peer in every 3 s.

| Option | Why not |
|---|---|
| A probe every 6 s | Half the packets. But a cut would have to heal 3 s sooner, and a dead path would get its detour 3 s later. A longer timeout has that effect, for those who want it. |
| One end probes for both | The other learns nothing that its kernel would date while it is paused. |
| Each agent watches a few | That was [the sparse mesh](1200-launchers-by-the-hundred.md). |

The links of an epoch that waits for seconds are still probed every 2 or 3 s, since the manual promises to notice their silence in 5 s.
