# A call for a link proves its route with a full packet

**Problem.** Paths that drop only large packets stalled a job for 9 to 12 s, against a floor of 6 s, and at a short timeout had a host named that two others could have bridged ([bug 163](bugs/163-congestion-breaks-a-link.md)).
A direct Hello filled a packet, but one through a third did not. So a third whose own path lost large packets gave a connection that stood, carried nothing for 4 s, and was followed by the next such third.

**Choice.** After the handshake, each attempt of a `LinkKeeper` sends a full packet and waits for it to come back. Only then may it carry the Hello.
An attempt in that test does not count as held by a paused peer, since the peer has just run, so the other routes are tried beside it, one every 0.2 s.
That replaces the padded Hello and the separate echo before a return from a detour. If no route passes, the call's [one clock](1761-one-clock-for-a-call.md) runs out, and the agents wait for the host's other calls as they do for dead paths.

A call that has lost a full packet for a second also asks the peer, in a small message, to call instead. That mends [bug 1752](bugs/1752-a-port-that-takes-only-small-packets.md), which the test alone would have made certain.

| Option | Result |
|---|---|
| Pad the Hello on detours too | It tests one direction, and a Hello may have been acted on, so only one can be under way: about a second for each bad third. Not built. |
| Have the third test its two legs | A paused target sends nothing back, and must not lose its detour for that. Not built. |
| Fall back to an untested connection once the thirds have failed | Every round of a link that is giving up would take 3 s longer, and the report with it. Not built. |
| Test from end to end | Chosen. A new connection costs one more round trip. First connections are not tested. |

## Figures

Eight hosts of two processes as network namespaces, on two cores of a busy machine, in epochs of 20,000 items a process. Packets of over 1,000 bytes are dropped. The time is the longest between two epochs, in single runs unless a count is given.

| Paths that drop them | Before | After |
|---|---|---|
| One | 3.4 s | 3.2 s |
| Three, of different hosts | 3.7 s | 3.5 s |
| Five of one host's seven, both ways | Over 25 s | 4.1 s |
| The same, only from it | 15.0 s | 4.3 s |
| The same, only to it | Over 25 s | 4.1 s |
| The same both ways, at a timeout of 4 s | That host was named in 3 runs of 3 | 4.0 to 4.4 s, and nobody was named in 3. One run stalled again, for 3.7 s |
| All seven, at a timeout of 4 s | It was named after 15 s in 2 runs, and nobody within 20 s in 1 | After 8.1 to 8.4 s in 15 runs. In one of them a healthy end was named |

## On a slow network

At a round trip of 0.4 s, a dead path that a third could bridge stalled the job until it healed, with no failure. A third counted as paused if its answer took a second, and that answer takes three round trips.
Every other wait in a call was a constant too, and the new test's 2 s would have kept any link from dialling again at a round trip of 2.5 s.

Each wait now allows for the round trips that it takes. It goes by the slowest that the kernel has measured on any new connection of this generation, up to the promised quarter of the timeout.
A figure for each peer would be tighter, but a dead path gives none, and a detour's first leg says nothing of its second.

| Round trip | A calm epoch | The epoch in which one path of four hosts dies, before | After |
|---|---|---|---|
| 0.2 s | 0.6 s | 6.7 s | 6.7 s |
| 0.4 s | 1.2 s | Over 40 s | 9.7 s |
| 1 s, also at a timeout of 4 s | 3.0 s | Over 40 s | 21 s |
| 2 s | 6.1 s | Not run | 38 s |

The simulator could not have found it, since it has a stand-in for the processes' calls. `cluster.healing.SlowNetwork` has the real ones.

That stand-in had a fault of its own, which seed 644 showed at `--scale mixed --round-trip 0.1`. It called every connection across a bridged cut stalled at its first look, so both ends replaced each
after 0.4 to 0.6 s, before a block could be confirmed, and the link gave up. The real `StallDetector` needs 1.4 s in which nothing is delivered. Such a connection now gets three round trips, which changes nothing on a fast network.

## What stays

- **The wrong end.** By reading, if only one link still has items when all of a host's paths go bad, only that one is reported. Nothing then says which end is at fault.
- **Connections that fall silent together.** With all of one host's silenced, among ten hosts, 8 runs stalled once for 2.8 to 3.2 s, 2 for 5.3 s, and 1 twice. The floor for one connection is 4 s.
  A guess was that a link is not examined after its process has voted. But examining every link all the time still gave a second stall in 1 run of 6.
