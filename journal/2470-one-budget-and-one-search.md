# How do a host's calls stay few under trouble? One budget, and one search for each other host

## The problem

Each broken link dialled by its own clock: directly every 250 ms at first, through a third every 200 ms, and once more to each third that was slow.
So trouble made traffic, and that made more trouble. [A slow link stopped a job](bugs/2472-one-slow-link-stops-a-job.md), [a split was never told](bugs/2473-a-split-is-never-told.md),
and [a third rack was never tried](bugs/2471-the-third-rack-is-never-tried.md). The [head start above 100 hosts](2222-a-slow-host-in-the-rush.md) had treated one symptom.

## The design

- **A call is free only for a fresh reason:** it is a link's first, a third has just been found, the host has answered after a silence, a direct call has just got through, or the peer is about to be reported.
- **Every other call draws on the host's budget.** That is a burst of 32, and then two a second. A success earns two, so the pace doubles as a fault ends. The longest waiter goes first.
- **The agents' question paces the search.** A call already asked the peer's agent about its queue. An answer shows that the host lives, takes as long as the path is slow, and now names the third of the agents' own route.
  While answers come, a third is tried every 200 ms, and after eight every second, but never faster than twice the answer's delay. Without answers, as in a split, the gap grows from 2 to 7.5 s.
- **Thirds come in a random order,** after the one that last led to that host, the agents', and the one that last led anywhere.
- **One call scouts a dead path** for all its links, every 3 s. A new conveyor's call may be the one, so conveyors that live under a second leave a detour too.
- **The last 4 s of the timeout are a last try,** which costs nothing. Only thirds that fail in it count, so backing off names nobody.
- **A connection whose data got through late is slow.** For 30 s it gets twice that wait before it counts as stalled.

## The options

| Option | Why not, or why |
|---|---|
| The agent searches for its processes | A paused launcher would then hold up every detour, and the work lands in the failure detector's thread. Not built. |
| Each process has a fixed share of the budget | One process in trouble among 16 would heal 16 times more slowly, and a third that is found serves nobody else. Not built. |
| The processes share 64 KiB of atomics | Chosen. There is no lock or lease, so a paused process holds nobody up. A host of one process has no such memory. |
| A budget alone | It can't protect a slow host, since each of the other 47 has only one link in trouble. That takes the pace of the answers. |
| Detours' handshakes in the bridge's thread | It needs another port on every host, which breaks `RELAY_PORT_RANGE` as documented. A step admits at most 256 callers, and the detector runs in each. |

## What it gains

Namespaces on two cores of a busy machine, in single runs. The agents' own calls were mended at the same time, and the first figure is without that.

| Fault | Before | With this | With the agents' part too |
|---|---|---|---|
| A split of 10 hosts: one host's calls to thirds in 20 s | 284 | 11 | |
| A split of 128 | Not told in 185 s | Not told in 75 s | Told after 34 s |
| One link of 48 at 250 kbit/s: epochs in 40 s | 0 | 4 | 5 |
| Two of three racks of 30 are parted | A rack is lost | Goes on after 33 s | After 24 and 28 s |
| The same, but only large packets are lost | | | Goes on within 12 s |
| A new conveyor among 100, one at 500 kbit/s: the first epoch | | 31 s | 21 s, with fewer questions |

## What went wrong on the way

- The questions themselves filled a slow link. A call now rests for four times the usual delay between two. We thought that such a path had always kept the clock from reaching the timeout, but a test showed no such hang before.
- Direct calls on a dead path took their turns in the budget's line, and calls through a full third waited 24 s behind them. Hence the scout.
- `cluster.healing.SlowNetwork` failed in 1 run of 30. A detour was distrusted between two answers of the agent, which came sooner than its own could. It now gets two round trips, and a call reports nobody on other calls' failures alone.

## What it costs

- A dead path gets its detour about half a second later. If the peer's launcher is paused too, it is 2 s, and thirds are then tried seldom.
- For 30 s after a short cut, a connection's next silence is noticed after up to 8 s.
- The last try is outside the budget: up to eight thirds for each pair of hosts and process, once.

## What stays

- A slow link still carries an epoch about half as fast as it could, for the agents' traffic and TCP's needless repeats.
- A job of 100 hosts with one at 500 kbit/s from the start had no epoch in its first 60 s. That was before the last two changes, and was not tried again.
- A forwarder that has opened its links early starts no clock until it begins the epoch. It still calls, the other end reports if it has begun, and no epoch ends without both. So this only delays, and was left.
