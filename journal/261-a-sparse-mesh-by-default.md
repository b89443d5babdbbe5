# When is the mesh sparse? Above 100 hosts, with no switch

**The problem.** The [sparse mesh](113-a-sparse-mesh.md) was off, mainly for one wrong list: when 235 of 268 agents died and others took their ports, it lacked a dead rank and had a healthy one.

**The cause.** A paused agent with no connection can only let its kernel take a call. If that is not signed, a stranger looks the same. So it counted while the agent had a watcher left, which would know of its death.
But any watcher counted that was not known to be dead: a dormant one, or a stranger between two calls. So a stretch of dead agents kept each other alive, and those who accused them were named for dead links.

| Option | |
|---|---|
| Be sparse only where calls are signed | A path may strip signatures, which the roster does not show. Not built. |
| Never trust a plain call | It names every paused host where agents can't sign. Not built. |
| **A watcher counts only if it is connected, and so has proved itself. If none is, they are called** | The hubs are connected anyway, so this costs calls only once all three have gone. |

The story `most-die-among-40` shows the same in a second: 49 of 60 runs broke a rule before, and none after.

Late news behind a one-way firewall (800801472) had another cause. An agent that had once vouched for a peer never took the accusers' word again, and so needed a timeout of its own. Its own word now counts only while it stands by it.

**From what size?** A whole mesh promises more: a split is told within the timeout plus 2 s, and every death is seen. It cost about 0.84 idle segments a second for each peer, and the aim is 100.
So it stays up to 100 hosts. The size is the roster's, so hosts can't disagree. With 32, the size for a leader, there would be one mode less, but jobs of 33 to 100 hosts would lose those promises for nothing.

**Figures,** from single runs on a shared and very busy machine.

| | |
|---|---|
| 250 and 500 real launchers, idle | 14 and 9 segments a second each. 1,000 on five cores did not start within the start-up timeout |
| 120 real launchers with `--min-nodes`, three of them with dead links | It started without just those. A kill was told after 0.5 s, and a silent host after 8.6 s at the short timeout of 8 s |
| 58 of 128 real launchers split off, at a timeout of 2 s | The last was told 0.5 to 1.0 s after the timeout in 19 runs, and 1.8 s in one |
| Simulated | Three splits of 1,000 were told within the timeout plus 5 s. A kill among 10,000 passed, in 369 s and 10 GB. The split of 10,000 was not run to its end again |

Small jobs that are forced to be sparse break a rule more often than whole ones: 8 of 40,000 fresh runs, against 1 of 60,000. Seven of the eight were replayed on the code before this work, and five failed there too.
Three had a firewall that refuses only calls. 132020214, with news 1.6 s late, is not traced. In 133008995 a split healed just after the timeout beside a paused leader, and the majority was refused. We don't know why.

**Left, in order.** The first two are bug 560, and the third is bug 69.

1. A launcher can take a timeout to end if most others die as it leaves, and a second more than in a whole mesh at round trips of 0.4 s. Handing over a farewell takes three round trips, and a call three more.
2. A firewall that refuses only new calls costs a timeout for each pair that agents come to need. One of 2,500 runs of `faults-among-40` was late by that.
3. On a side without a quorum, each agent checks every other before it rules. Where they can't sign, the slowest may name a paused host whose watchers have all left by then: one of the same 2,500. Taking a fresh precedent on trust would end that, and the square of calls on such a side.
4. Start-up still tries every pair, and the three hubs keep two connections with every host.

**Traps.** A trace of `--scale wide` runs to millions of lines, so make the fault a story of 40 hosts with `--sparse`. Sockets that are counted right after the start still include the pairs that are about to hang up.
