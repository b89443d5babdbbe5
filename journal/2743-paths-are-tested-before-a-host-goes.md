# Paths are tested before a host goes

**Problem.** Relay knew a dead path only once something had needed a detour round it. Agents send small packets, so a path that had begun to drop large ones was unknown while no link used it, and its only bridge could be evicted or drained
([bug 2633](bugs/2633-bridge-of-a-fresh-cut-is-evicted.md)). Above 32 hosts, so was any path that had just died.

| Option | Why not |
|---|---|
| Pad all probes | The background traffic would grow a hundredfold |
| Every host that stays tests every other | 10 MB from each of 1,000 hosts, for every drain |
| Take a full packet that is not acknowledged in a second for a dead path | A slow or lossy path would send healthy hosts away |
| **One host tests all the others, and the rest join in only if it fails** | Chosen. A host that reaches all directly can bridge any two |

The test is a message of 10 KiB and its echo, on the agents' own connections. If either stalls, the detector finds a detour as for any message, and the path is in the reports from then on. So the test judges nothing itself.
It replaces the rule by which, among up to 32 hosts, all had to answer each other before an eviction.

| What is to go | What waits for the test |
|---|---|
| An eviction or an early drop | The ruling, or the succession |
| A host with notice | Its hand-over, after SIGTERM for up to 8 s. In a generation that has failed, the succession |
| A host that calls `leave()` and hands over | The succession |

A host that is paused is not waited for, and counts as no third. The news of a loss never waits for a hand-over's test.

**What failed first.** After two stalls, an agent's connection falls back on small packets. A second eviction then passed the test, in 8 runs of 9. Such a connection now counts as a dead path.
It does so until it is replaced, so a former bridge's drain may be refused although the path has healed.

**Cost.** Two messages for each host and one report, which fit into the half second in which notices are gathered. If the first host is paused, or has a dead path, all hosts test after 0.5 s.

**What stays.** A firewall that has just closed only the processes' ports is unknown until a link meets it. So is a path that dies after the test.
