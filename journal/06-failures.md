# Failures: ask the kernel, and gossip without a leader

## The problem

Survivors must get one exact list within a second of a crash, or two seconds of the timeout after a cut.
A paused process must never be on it, and must not hold it back, whichever process that is.

## Telling paused from lost

Both are silent, so heartbeats can't tell them apart. The peer's kernel can. Measured between two network
namespaces with a 5 s limit, before the design:

| Connection | Fault | Result |
|---|---|---|
| idle, keepalive | SIGSTOP | stays up |
| idle, keepalive | SIGKILL | closes at once |
| idle, keepalive | cut | fails at 4.9 s; survives a 3 s cut |
| full window, `TCP_USER_TIMEOUT` | SIGSTOP | fails at 4.8 s: a false loss |
| full window, keepalive alone | cut | still up after 14 s: a missed loss |

So hosts are watched on connections that are never written to. Three things were added to that plan:

- **Relay reads the time since the last acknowledgement, and does not let the kernel decide.** It needs to
  know of silence long before the timeout, to start looking for the rest of a partition.
- **Late keepalive starts bare connection attempts.** Keepalive sends one probe a second. At 5% loss each
  way, one round trip in ten fails, and a 3 s timeout would expire falsely within seconds in a large job.
  Above 256 nodes those attempts now [wait for half the timeout](44-a-storm-of-probes.md).
- **Watches are separate from the control connections** for a second reason: a process that dies with
  unread bytes resets its connections, and a reset can be forged by a firewall. An unwritten connection
  always closes in good order, which is proof of an exit. The quorum rule leaves out only such exits.

## Who settles the list

These were weighed on paper, and only the last was built.

| Option | Why not |
|---|---|
| The lowest live rank calls the roll | It may be paused, and nobody can tell that from slow. Staggered stand-ins bring back every problem of having none. One process would also make 4,096 connections. |
| Paxos among a few | They may all be paused, or on the other side. A minority needs its list too. |
| Flood each loss, and report after a quiet spell | Nothing says when the list is whole. A lost node whose watchers are lost too is missed. |
| **Gossip a state that only grows, with a roll call in it** | |

Each process sends all that it knows to about a dozen neighbours whenever that changes, so order and
repeats don't matter. The list is drawn once the evidence has held still for 300 ms and every rank is
accounted for: it has answered, a neighbour vouches that its kernel did, or there is evidence against it.
The 300 ms is nearly all of the detection time. It is there so that processes killed together make one list.

A rank that nobody accounts for is called by the nearest answering rank before it. That also rejoins the
gossip graph, however much of it is lost or paused.

## A partition in one timeout

A side must name hosts that none of its processes was watching. Probing them only after the first timeout
would take a second one. Having everyone probe everyone at the first silence makes a million connection
attempts out of any glitch. So the nodes form rings in different orders, and three processes of each node
look further along a ring only while the nodes ahead are silent. A false suspicion costs a few connections.

## Accusations

The first sketch put a silent host straight on the list. Consider a node that is cut off for just the
timeout, and then reconnected. It has accused the healthy nodes that it watched, and now its gossip gets
through. So an accusation is only an edge between two nodes. An accused node that nobody can reach is lost.
Where both ends are present the link is at fault, and the node with the most such edges is named, until
none is left. One dead link costs one node, not two.

Whether an accused node is present is a matter of timing, so two processes may conclude differently.
Their conclusions merge, and the list is drawn only after a second roll call under the merged view.

## Agreeing on the outcome

A process votes for an epoch only after everything was delivered ([04-endgame.md](04-endgame.md)), and
stops voting at the first news of trouble. Gossip carries the highest epoch that anyone has done, and the
lowest that anyone has voted for. If they meet, the outcome is known without anyone else. Otherwise all
survivors voted and none has `done`, and only then must the paused answer too.

A process that leaves after `done` writes that into its neighbours' sockets and waits for their kernels,
not for them. So a paused process that wakes to an empty job still finds the outcome and the list.

## Regrouping

A generation is committed when everyone not lost is ready under one and the same evidence. Its members
are a pure function of that evidence, so there is nothing to propose.

One hole showed up on paper. A side may commit a generation with newcomers just as it is cut off, while
the other side never hears of it and commits one without them. With the newcomers counted, both could hold
a majority. So newcomers count only once everyone is known to have entered their generation. Gossip
spreads who has, and `regroup()` waits for that. At first the proof was a finished epoch, which left a
clear majority open to refusal for the whole of the phase being redone.

[07-simulation.md](07-simulation.md) and [08-fault-testing.md](08-fault-testing.md) tell what testing
found, and give the detection times. [16-review-of-fault-tests.md](16-review-of-fault-tests.md) tells what a
review changed.
