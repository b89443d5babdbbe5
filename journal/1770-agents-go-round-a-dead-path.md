# How do agents get round a dead path? A third passes their messages on, and says what its own kernel has seen

**The problem.** A dead path between two live hosts stopped the job for the timeout and then cost one of them. Links between processes can now go through a third host, but the agents of the two ends would still time each other out.
They also could not vote in each other's ballots, admit a newcomer across that path, or start a job over it.

## Bytes or messages

| Option | Why not, or why |
|---|---|
| A pipe of bytes through the third, as links have | The failure detector rests on what the peer's *kernel* acknowledges. On a pipe that is the third's kernel, so a dead peer would pass for paused. Every rule of the detector would need a second form |
| Pass on only reports, as a leader does | Ballots, farewells, applications and the pause monitor's questions need the path too |
| **The third's mesh passes messages on, and reports its own detector's view** | The detector is unchanged, and judges only direct connections. There is no I/O, so the simulator runs it |

Neither of the first two was built. The third is in `src/membership/detour/`, and the rest of the agent sees one status for each peer, as before.

## Order

Each message between agents is its sender's whole state on one subject, and all are repeated on a new connection. That is safe only while no old one arrives after a new one. Two routes break that: a third may wake and pass on what it has held for minutes, and a stalled connection may heal.

So from the first detour on, messages to that peer are numbered, and the receiver drops any that is not the highest yet. Each route is complete by itself. It begins with a repeat of everything, and the third passes nothing on after a gap.
The direct connection goes on carrying everything too, so nothing has to be done when it heals. A job without dead paths sends the same bytes as before.

One step's messages travel as one. Sent singly, a repeat that is larger than the third's socket would be cut short and begun again for ever. That was found by reading, before the first run.

## When a peer is given up

It takes the detector's own verdict, a timeout in which no third has reached the peer, and then one more round of questions. For a host that has died, the thirds' clocks run out with the asker's, so the news is one round trip later than before.

A third tells the age of the peer's last answer, and not a verdict, and only its own kernel's word moves that clock. If hearsay did, two thirds would keep a dead host alive for each other (`tests/model/naming.pml`).

**Paused thirds.** An agent can't tell a dead peer beside a paused third from a live one that only that third reaches. If any running third denies it, the peer is given up as soon as before, unless it is known to live. If all that could be asked are paused, the agent waits, and so it does if those that run are no quorum ([bug 1771](bugs/1771-only-a-paused-host-reaches-it.md)).
That has a price: a minority of one running host and some paused ones now gets its news when one of them wakes, or passes the pause limit. The other choice names a healthy host whenever a path dies beside a pause in a job of three.

**How many are asked.** With 16 in a round, and rounds that went on quickly after the verdict, one silent host among 100 cost 6,756 messages from the alarm to the regroup. The simulator allows 5,000, and without detours it took 2,508.
With 8, and slow rounds after the verdict, it takes 4,165. A sample is enough, since a host with many dead paths asks only those that it reaches, and its first message shows the other end the way.

## What the simulator found

| Finding | Cause | Change |
|---|---|---|
| A pause limit of 8 s struck after 12 to 13 s, with no cut at all | A paused peer with a full socket is late for a moment. The search made the thirds ping it, which filled their sockets too, and each new route restarted the pause's clock | No third is sought while the direct path only lacks room |
| An end woke from a pause, its only third died 2 ms later, and it gave the other end up at once | It had never asked that third | A message that a third has passed on counts as its word, until it says otherwise |
| A newcomer behind a one-way firewall was never admitted | Its own calls got through, so it sought no third, and it counted that peer as not connected | A peer that sends by a third, and has no connection here, gets a route too |

Real processes then showed a third case. On a path that garbles every packet's data, calls are taken and probes answered, so the peer looked paused and no third was asked. When the only third died, the ends gave each other up within a second.
A call whose data is not taken now counts as trouble. That fault cost the job in 2 runs of 2 before, and in none of 2 since.

## Farewells

A host may leave before it has noticed that a path is dead. So a third keeps each farewell, and hands it to whoever asks about the leaver. It also goes on serving one that has said farewell.
At a job's end the thirds may leave first. A leaver that had a route, and has no third left, does not wait out the timeout for a peer that nothing can reach.

## The start

The rendezvous starts the job once every dead pair has a third among the hosts that stay. That is a pure function of the lists that it already got. Each host must still reach the rendezvous itself, since it knows no other address.

## UCX

No third carries a link over UCX. If agents went round its dead path, the job would wait for two deaf links in a row, where it took one timeout. So an agent takes no detours once one of its processes has made such a link.

## Tests

`--most-thirds 0` has the simulator bridge nothing, since the old stories of dead links would otherwise no longer reach the choice of an end. The stories in `detour_stories.cpp` have thirds that die and pause, and paths that no third bridges.
On real processes there are `launcher.test_dead_paths`, `DeadLinks` in `launcher.test_short_start`, and `fault.dead-link*`.
