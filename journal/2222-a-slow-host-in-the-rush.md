# Why does one slow host make a large job's connecting collapse?

## The problem

With 1,000 emulated nodes on 500 machines, 279,000 segments were retransmitted and two machines stopped answering ([1951](1951-faults-at-the-peak-on-real-machines.md)). We looked for anything that sends more when a host is slow.

As a conveyor is made, every host greets every other at once, so a slow host has a queue of hundreds of packets. A call that had no answer after 0.5 s was then also made through a third host, and through another every 0.2 s.
Each third that took 0.25 s was called again to see whether it ran. The slow host did all this for each of its own calls, and all others did it for theirs to that host. Its queue then only grew. We can't tell whether that is what happened on the real machines.

## The choice

Above 100 hosts, the first call of a link has 2 s to itself, or an eighth of the timeout if that is less, and twice the slowest round trip that the process has seen. So has an offer of a kept connection before a call is made beside it.
A host that is known to need a detour gets one at once. A link that breaks later is called as before.

**It costs** up to 1.5 s and two round trips, once for each process, if a path is already dead as a large job makes a conveyor. An offer on that path adds as much again.

## What it gains

These are 104 namespaces of one process on four cores of a busy machine, with `relay-phase --updates 10 --keep commit`. One host could send only so many packets a second. The first two rows ran in turn, with counters built in, and without the round trips' part.

| Packets a second | Head start | Seconds of connecting | Calls to thirds, in the whole job | The slow host's retransmissions |
|---|---|---|---|---|
| 350 | 0.5 s | **Not done in 40, 30 and 30** | 4,210; 6,239; 2,862 | 5,286; 5,836; 3,233 |
| 350 | 2 s | Under 23.6; 10.6; 14.5 | Few; 19; 43 | 242; 198; 237 |
| 350 | As chosen | 12.0 | | 209 |
| 600 | 0.5 s | 4.3, 3.4, 3.3 | 168 in the first | 67, 48, 100 |
| 600 | 2 s, and then as chosen | 3.2, 2.9, 3.0 | 0 in the first | 61, 62, 39 |
| 500, two processes a host | 0.5 s | 4.1, 7.7 | | 68, 43 |
| 500, two processes a host | As chosen | 5.0, 5.1 | | 105, 87 |
| 250 | As chosen | **Not done in 35** | | 4,742 |

The runs at 600 but for the first had two processes a host too. So the collapse needs a slower host now, and is still there. At 250, the agents' probes alone are a third of what that host can send.
A first try gave 4 ms for each host. At 200 hosts that was 0.8 s, and gained nothing.

## Does one killed process make the job dial everything again? No, only two hosts

The node that has lost it goes to the end of the grid, and the last node takes its place. In the runs above a host in the middle made or took 24 new calls at the regroup, where the start took 600. The last host took 205, which are all of its links.
Connecting took 1.0 to 1.2 s with either head start, so **the longer wait for offers has shown no gain here.**

To leave the narrower node in its place would spare only the last one. Its own gateways are numbered modulo its width, so nearly all its links would still change their process, and the job waits for the slowest host. It was not built.
