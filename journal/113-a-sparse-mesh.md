# Among many agents, each watches eight and calls the rest on demand

## The problem

Among 1,000, each agent kept 2,000 connections and sent 840 segments a second. [Resting peers](112-letting-peers-rest.md) kept the connections,
and their checks could fill a paused peer's socket. That sweep and its variable are deleted; 98c243c5 has them.

## The design

Only the chosen column was built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whom to watch | Four on either side, in rank order. | Far or random peers: a regroup would change everyone's ties. |
| How a leader reaches all | The lowest three, the hubs, keep silent connections with all. | On demand: 2,000 handshakes on one core before any news. |
| How a split is found whole | The hubs watch everyone when asked. If none replies, the asker does. | Everyone calls each suspect: congestion would bring a million calls. Backdated clocks: they break the rule of accuracy. |
| An agent that was not watching | Takes the accuser's word, unless somebody vouches. It calls first if that would leave no quorum. | Its own timeout, which would be a second one. |
| Hanging up | An offer that counts the messages read. | A bare reset, which can destroy an unread message. |
| Farewells | Through the lowest agent that is left, with a receipt. | To all: a million calls at each job's end. |
| Start-up | Still tries every pair, and hangs up as it goes. | Only the ties: `--min-nodes` could not name the bad hosts. |

A `RankSet` now starts at its lowest word, so a node's report does not grow with the job. That was not measured by itself.

## What it gains

Single runs of real launchers, on four cores of a very busy machine. The parts only work together, so they were not timed apart.

| Launchers | Sockets an agent | Idle segments a second | Segments for a kill and regroup | The last was told after |
|---|---|---|---|---|
| 250 | 32 | 8 (160 before, 66 with the sweep) | 16,186 | 0.67 s |
| 1,000 | 29 | 7 | 81,144 | 1.9 s |

The first two columns are averages: a hub still has two sockets for each agent. The 1,000 took 128 s to start there, and 53,000 segments each.

In the simulator a kill and regroup take 18,285 messages among 1,000, and 171,277 among 10,000 (398 s, 10 GB). A split of at most 40 from 10,000
passes too (2,086 s, 12 GB). Above 100 hosts a simulated start makes only the lasting ties.

[Late news under a leader](111-reports-through-a-leader.md) had two causes. A proposer was outbid while it was showing an agent to be paused, so it now repeats its
proposal meanwhile. And `RollAnswerer` now allows for a slow network. Two of the three old seeds no longer failed before the change, so only the stories show the first.

## What failed

- Hanging up during a failure forgot who had answered since the alarm, and regroups hung. Connections are now held until the next generation.
- A minority's accusers left, their word went with them, and the rest took a second timeout. It now stands.
- A paused dormant peer can only take a plain call, so that counts while it has a watcher left. Without that condition, a stranger at its port hung the job.
- Having a relay linger for a round trip made 426 of 2,000 slow jobs late to leave.

## What is left

112,000 fresh runs with `--most-to-broadcast 0` broke no rule before, and 11 after. Seven were slow to leave on a slow network.
The others are not traced: a hung regroup, a refusal, a list that was too long, and late news.

1. `sim.wide_jobs` fails at seed 15, not traced: most agents are killed at once, and a list lacks one of them.
2. `sim.leaders_on_a_slow_network` fails at seed 811. A leaver calls one that its relay missed, which has left through another relay meanwhile. It waits a timeout.
3. Trace the four above, the hang first. The sweeps began at 800200000 (`--scale mixed --timeout 10`), 800800000 (`--scale mixed --blocked-ports`) and 801500000 (`--story losses-under-a-pause-limit`).
4. With `--neighbours 1 --hubs 2`, 21 of 24,000 broke a rule before the last two fixes. Behind a one-way firewall the losing side's list can be too long, and a frozen host that wakes is told late.
5. Where both sides of a split are large, or it is scattered, the calls still grow with the square. `StalledLink` has not met a real dead link.
6. `Peer` lost its calling to `Calling`, and gained the hanging up. It is still too long.
