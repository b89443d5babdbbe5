# An idle agent checks its peers in turn, if asked to

## The problem

Every agent's kernel probes every other each tenth of the timeout, and signed connections add a ping each timeout. Among 1,000 that is 840 segments
a second from an idle agent. The aim was 100, with a split still told within the timeout plus 5 s.

## The options

Only the last was built.

| Option | |
|---|---|
| Connect only with ten neighbours, as Rapid does, and dial the rest at a suspicion | The only one that also ends the 2,000 connections. But a paused agent can't take up a call, and a plain call that its kernel takes may be a stranger's. An exit would be seen only by neighbours, as hearsay. |
| Keep the connections, and probe ten neighbours | A dead host is noticed a whole probe interval late, and not at all if its ten are paused. A dead link between others is never found. |
| Keepalive with a long interval | Its timers start from the last data, so after a broadcast they all fire together, and nobody looks in between. |
| **Keep the connections without keepalive, and write to each in turn** | At 32 checks a second each, a silent host is also *checked* 32 times a second, so it is missed sooner than before. No watcher matters more than another. |

A check that is not acknowledged in time makes its agent send a `Suspicion` to all. They then watch that peer as before, until it has been well for a timeout. To
write to all is to check them all, so a split is found whole. A peer that is watched raises no more suspicions, so under congestion this falls back to probing everyone, and does not feed on itself.

A peer that is roused counts as having answered one probe interval ago. That is the worst that a watched one may have, so the same cuts are harmless, and it wins back the time that the suspicion took.

## What it gains

With 250 real launchers on one machine, at the default timeout, an idle agent sent 168 segments a second at bba8e21, 160 with
[a leader](111-reports-through-a-leader.md) alone, and 66 with `RELAY_CHECKS_PER_SECOND=32`. That is a check and an acknowledgement 32 times, and does not depend on the number of peers. These are single runs, and 1,000 were not tried.
In the first half minute it was still 165, probably because peers that were late in a crowded start stay watched for a timeout.

## Why it is off

**A link that dies between two hosts, while both reach the rest, is found only when its turn comes:** up to 31 s later among 1,000. The documents promise the
timeout plus 2 s, and the simulator holds us to that. A process that finds a link silent has its agent watch that peer, but it says so only after a timeout.
A cut that begins while an agent is paused also counts only from its waking.

RESTS

The first sweep of 3,000 seeds had one late run, and proved little: most faults strike in a job's first second, before any peer is at rest. With this option the simulator now lets the mesh settle first.

## What is left

1. Have links tell their agent of a silence after a second or two. A dead link that carries items is then told on time, one that carries none does no harm, and this can be the default. The promise and its checker must then speak of links in use.
2. An agent still has two connections with every other, so the limit of about 2,000 hosts stands, and 10,000 were not simulated. Where calls are signed, a resting peer needs no connection, since its kernel's answer to a call counts. Farewells and exits would have to go through the leader first.
3. The simulator's connections don't report that they are stirred, so each step visits every peer, and 1,000 agents take most of a minute.
