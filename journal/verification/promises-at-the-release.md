# The promise check before the release

A model that had written none of the code checked commit 5192013e as installed, with fresh seeds, on six cores. Hosts were network namespaces.
Clients recorded what they pushed, pulled, committed and were told, and a judge held that against the brief, the contract and the manual.

**No item, outcome or restored value was wrong, and no commit was lost within its copies.** Nothing hung or crashed. One drain ended a job that could have gone on.

## What is promised, and what came back

| Promise | Checked by | Result |
|---|---|---|
| P1, P2: exactly once and in order, or a prefix | Counts and seals for each pair, of 551 million items | Held |
| P3, P6: `done` only after every delivery, and one outcome | Times and outcomes of 106,874 epochs | Held |
| P4: one complete list, in time | 1,949 failures. A crash alone was told within 0.5 s. | One list lacked a death |
| P5: a pause or a short cut only delays | 844 pauses | Held, but for the second finding |
| A reset, damage or a path that can be bridged only delays | 2,639 destroyed sockets, altered bytes, and dead paths of seven kinds | The same |
| Only a quorum goes on, as one generation | 2,381 generations | Held |
| P11: all of one commit, never undone, and each slice once | 22,890 commits and 1,675 restores, 179 of half a phase. There were 2,483 commits of slices, 401 snapshots and 122 replays. | Held. In 8 cases more hosts were lost than there were copies, and the state was gone. |
| A drain or an eviction never ends the job or loses a commit | 528 notices and 56 evictions | The first finding |
| A directory opens only with `--resume`, and with its key | 106 directories, opened by a new job | Held |
| The same command starts again from the last commit | 15 runs with 67 starts, through lost quorums, splits and pauses | Held |

The 448 drawn jobs had 2 to 40 hosts and 3,429 faults, and 199 had a key. The timeout was 4 s in 314, 10 s in 24, and the default in 110, of which 24 had `--short-timeout 8`.
Sixteen had a round trip of about 100 ms, and twelve a pause limit. The plans aimed at overlaps, such as a dead path in a commit, a kill in a replay, and departures beside dead paths.
26 jobs ended early. One is the first finding. By their plans, the others had lost their quorum, all hosts, or more than the copies cover; not all of their records were read.

The judge excuses a name only for the time in which no third host reached both ends, and never excuses `broken_link`. It noticed all 40 planted errors, and passed 4 clean runs.

## Findings

| What happens | How often | The manual |
|---|---|---|
| **A drain of the only bridge ends the job, and its commits in memory.** Of four hosts, the three paths among 0, 2 and 3 are dead, and host 1 bridges them. `relay drain` of host 1 exits with 0. After the timeout all three are refused a regroup. Without the drain the job goes on. | 3 runs of 3, at default settings | The contract forbids it. The judge had let it pass, and now flags it. |
| **A healthy host is named when a paused bridge wakes,** with `--short-timeout 8`. Of three hosts, the path between two is dead, and the third's agent is paused for 15 or 36 s. | 6 of 8. The other two failed as `regrouping`. 0 of 4 without that option. | Bug 1780 says that nobody is lost. |
| **A list lacks a death.** One host reboots. Another loses its address 0.1 s later for 1.8 s, in which its agent is killed. The list comes 2.4 s after that cut has healed, and only the next one has the death. | 5 of 20 at a timeout of 4 s, and 0 of 6 at the default | Bug 1521 covers only a cut that began well after the first. |

Five more jobs were flagged. In three with a key, a regroup's conveyors and restore took 12 to 21 s, while 26 jobs shared the six cores. On quiet cores the like took 1.1 s with a key and 0.8 s without,
so overload is the likely cause. Two were the judge's mistakes, and it was left as it is: a crash of the only bridge was told after the timeout, and a launcher exited with 0 although its rank was killed just after the hand-over.

## The floors for links that heal

These are three runs each at default settings, on 8 hosts of 2 processes with links of 25 Mbit/s. A stall is the longest epoch of a job in which all send to all without a rest.
The phase is a resumable one with its commit, and takes 33.2 to 33.6 s when calm.

| Fault | Floor | Stall | The phase |
|---|---|---|---|
| A reset every 5 s | 1.1 times, and no epoch fails | | 32.9 to 33.2 s |
| One silent connection | 4 s | 1.7 to 1.8 s | 33.1 to 33.6 s |
| One dead path | 6 s, and none lost | 2.3 to 2.4 s | 36.7 to 37.6 s |
| Three dead paths | The same | 2.3 to 2.5 s | 41.2 to 41.7 s |
| A cut of 5 s | 1.5 s after it has healed | 0.06 to 0.12 s after | 41.2 to 41.9 s |
| 100 hosts at 4 Mbit/s, of which 3 have a fifth of their paths dead, other ones every 20 s | All finish, in 1.5 times | | 1.30, 1.21 and 1.23 times 40 to 42 s |

The floors hold as stalls. Where the links are the limit, the phase pays more: about 8 s for three dead paths, and 3 s beyond the cut's own 5. The cause was not traced.
Among 100 hosts the cores were at times the limit too, and in two runs the launchers of bad hosts stayed for up to 20 s after the job's end.

## Not covered

P7 to P9 were checked only as progress, and P10 only for damaged bytes and a missing key. Other launchers than `relay run`, UCX, C, Python, threads, faults of disks or memory,
`--drain-slow`, `relay evict` without `--force`, strangers and real machines were not tried. Items were not recorded above 40 hosts.
Chains were given changes to merge, but no fault was aimed at a merge, since none can be seen from outside.
