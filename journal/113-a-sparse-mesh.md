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

Among 36 real launchers in namespaces, at a timeout of 4 s, the link between hosts 10 and 22 was cut. They have no tie, so only a process's `StalledLink` finds that.
All were told after 5.3 s, with rank 22 alone named. That is one run, by hand.

In the simulator a kill and regroup take 18,285 messages among 1,000, and 171,277 among 10,000 (398 s, 10 GB). A split of at most 40 from 10,000
passes too (2,086 s, 12 GB). Above 100 hosts a simulated start makes only the lasting ties.

[Late news under a leader](111-reports-through-a-leader.md) had two causes. A proposer was outbid while it was showing an agent to be paused, so it now repeats its
proposal meanwhile. And `RollAnswerer` now allows for a slow network. Two of the three old seeds no longer failed before the change, so only the stories show the first.

## What failed

- Hanging up during a failure forgot who had answered since the alarm, and regroups hung. Connections are now held until the next generation.
- A minority's accusers left, their word went with them, and the rest took a second timeout. It now stands.
- A paused dormant peer can only take a plain call, so that counts while it has a watcher left. Without that condition, a stranger at its port hung the job.
- Having a relay linger for a round trip made 426 of 2,000 slow jobs late to leave.

## Why it is off

It was the default at first. But 112,000 fresh runs with `--most-to-broadcast 0` broke no rule before it and 11 after, and two fixed seeds failed.
Not all could be mended, so it needs `RELAY_SPARSE_MESH=on`, or `relay-sim --sparse`. All but the last seed here need `--most-to-broadcast 0` too.

| Seed | Cause | Now |
|---|---|---|
| 800203060, `--scale mixed --timeout 10`: a hung regroup | A leaver's old word vouched against a later complaint. The complainer named itself, and nobody led. | Mended: that word counts only against other leavers'. |
| 800802568, `--scale mixed --blocked-ports`: a list of everyone | An agent that was already named heeded its own side's accusations too. | Mended. |
| 801506375, `--story losses-under-a-pause-limit`: a running host named | `RollAnswerer` allowed for the path's latency, which losses inflate. The full mesh had that code too. | Mended: it takes the least latency among watched peers. The three seeds of entry 111 still pass. |
| 800801472, `--scale mixed --blocked-ports`: news 2.7 s late | The side that can still call saw no suspect, and so started its clocks only when the others left. | **1.9 s late.** A one-way peer is now suspect, and not vouched for. The rest is not traced. |
| 811, `--scale mixed --round-trip 0.1`: slow to leave | A leaver called one that its relay had missed, and that had left through another. | **Still slow, as are 8 of 1,000 fresh runs.** A call now has 8 round trips more, and receipts are intersected. More patience for a receipt was worse: each relay passed on only its own farewell and ended, one after another. |
| 15, `--scale wide`: 235 of 268 agents are killed, and their launchers return | Not traced; a run takes 3 minutes. A guess: a returning launcher takes a plain call, and passes for the dead agent, paused. | **A list lacks a dead rank, and has a healthy one.** |

| Fresh runs, from seed 910100000 | Runs | Broke a rule |
|---|---|---|
| Full mesh, with and without a leader | 100,000 | 2 refusals in `troubled-ballots`. 911013475 also fails before this work. 910900324, under a leader, does not; it is a reset beside a pause, like bug 211. |
| Sparse | 17,000 | The 8 slow leavers, and news 0.16 s late at 911401758 (`--blocked-ports`). |

The checkers are as strict as ever for a full mesh. For a sparse one, two allowances follow from watching few, and are in the guarantees: a pair with no standing
connection can't outlast refused calls, and a death that no live watcher sees has to time out. A third, which skipped the check for slow leavers after many kills, was taken out.
The simulated step is capped at 40 ms only there. That is an assumption, and the figures for 10,000 rest on it.

## What is left

1. The three seeds in bold, the wrong list first. `has_a_watcher` counts a watcher that is dead and has not timed out yet.
2. Then run the whole suite with `--sparse`, and make it the default. Nothing checks that all hosts have the same setting, and a mixed job has not been tried.
3. With `--neighbours 1 --hubs 2`, 21 of 24,000 broke a rule before the later fixes. A frozen host that wakes was told late.
4. Where both sides of a split are large, or it is scattered, the calls still grow with the square.
5. `Peer` lost its calling to `Calling`, and gained the hanging up. It is still too long.
