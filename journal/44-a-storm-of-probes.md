# A storm of probes

## The problem

The first job of 16,384 real processes never finished an epoch. It ran as 1,024 nodes on 64 machines of four
cores, with no fault and no traffic: twenty empty epochs. It formed, and then nodes named each other lost. Those
on the first machine, whose log we have, each named all the others.

| One machine | That run, 163 s | The same step afterwards, 22 s |
|---|---|---|
| Idle, in the median machine | 2% | 51% |
| Retransmissions, in the worst | 6.1 million | 173 |
| Connections, on the first | 55,000 in the step after it | 38,000 |

The first machine had also reset 2.4 million connections since it started. Only the detection of failures
makes so many.

## Why

Two rules spend packets when an answer is late by a quarter of a second.

- A watch then *probes*: it connects and resets, twice a second. That is 8 packets a second, where the keepalive
  of a link's watch had been 0.67. A node has such a watch with every other node.
- A *scout* whose successor is silent watches the next 8 nodes on its ring, then 64, then 512, about a quarter of a
  second apart. That puts a clock on every node beyond a split at once. A node has three scouts, so it may
  start 3,000 connections within a second.

Both take lateness for loss. If the cause is a queue, they lengthen it, and the state sustains itself. The cost
grows with the nodes, so 256 real machines had not shown it. The simulator could not: its packets cost nothing.

A machine here carried 16 nodes' packets through one tunnel, so it tipped over sooner than a real node would. But on a
one-core node of this kind a bare packet [costs about 175 us](18-packets-and-wake-ups.md), so its own scouts could use it up. We took it
for a fault of the design.

## The options

| Option | |
|---|---|
| A longer timeout | Not tried: the quarter of a second does not depend on it |
| Wait as long as answers have lately taken, as TCP does | Not built. Keepalive gives no round trip, and a lost packet would pass for a slow one, so a split on a lossy network would be told late |
| Slower scouts | Not built. It would delay every list, and a delay of seconds would still set them off |
| **Hesitate** (1bc2e22) | Above 256 nodes, neither probes nor scouts start until a host has been silent for half the timeout. Scouts then count that half for the hosts beyond |

Keepalive goes on meanwhile, so a host has at least four more chances to answer before anything is spent on it.
The same commit has a link's call renewed every 3 s at the default timeout, and not
[every second](26-calls-that-go-unanswered.md). We did not measure the two apart.

With that, the job [verified its phases, a crash and a split](../docs/scaling.md#1024-nodes-emulated-on-64-machines).

**The price:** a host beyond a lost one may be named after it was seen to be silent for only half the timeout.
The epoch has failed by then for another reason. Up to 256 nodes that is not worth paying, so they work as before.

## What we got wrong

We believed that a short cut alone was as harmless as before, and 3,200 simulated runs agreed. A reader then found
three ways for a cut of over half the timeout to fail an epoch (894b160):

- A watch that looked only twice in a timeout lost the time of its last answer with a reset.
- The pause limit ran on while a watch hesitated.
- Short cuts that overlapped added up, through the half that scouts borrow.

The simulator's short cuts last at most half the timeout, so it could find none of them. Each now has a test on real
sockets. On a lossy network of that size the pause limit may strike late, since a late keepalive restarts it.

The checker was cubic once more, too. For each pair of processes it searched a lineup that could not match. It had
not finished the crash after 7 minutes, and now checks the crash and the split in under 5.
