# The promise check after the last fixes

A model that had written none of the code repeated [the check before the release](promises-at-the-release.md), with fresh seeds, on a release candidate and then on
the final code, e2e963c9. "The release before" is 5192013e. Hosts were network namespaces on six cores of a busy machine, and this check's own jobs overloaded those for most of the final code's run.

**No item, outcome or restored value was wrong, and no commit was lost within its copies.** Nothing hung or crashed. Under overload, some jobs missed deadlines.

## What is promised

| Promise | Result |
|---|---|
| P1, P2: exactly once and in order, or a prefix | Held |
| P3, P6: `done` only after every delivery, and one outcome | Held |
| P4: one complete list, in time | The lists held. See findings 3 and 5 for times. |
| P5: a pause or a short cut only delays. So do a reset, a silent connection and a path that can be bridged. | Held. Finding 4 has longer delays. |
| P7: epochs make progress | Held, but see finding 4 |
| P11: all of one commit or word that it is gone, never undone, and each slice once | Held |
| Only a quorum goes on, as one generation | Held. Finding 2 cost a quorum. |
| A drain never ends the job or loses a commit, and that of the only bridge is refused | Held. See finding 1. |
| After SIGTERM near the job's end, launchers exit as usual | Held |
| A directory opens only with `--resume`, and with its key | Held |

## What ran

New plans aimed at hosts that leave together beside dead paths, lost packets, pauses and kills; drains of the last bridges; SIGTERM at the end;
the loss of a low host in a regroup; silent idle connections; and several losses in a wide job's commit.

| | Candidate | Final |
|---|---|---|
| Jobs; scripted ones among them | 362; 26 | 141; 26 |
| Jobs with a key; at the default timeout (the rest had 4 or 10 s) | 127; 55 | 62; 36 |
| Jobs of 30 to 48 hosts with parity; of 102 to 110 hosts | 14; 3 | 5; 2 |
| Faults; departures and pauses among them | 2,069; 653; 150 | 831; 222; 149 |
| Millions of items; epochs | 196; 53,349 | 78; 16,717 |
| Failures; generations | 1,177; 1,531 | 481; 621 |
| Commits; restores; restores of half a phase | 11,598; 904; 55 | 3,387; 375; 17 |
| Directories opened by a new job | 72 | 48 |
| Jobs that the judge flagged; jobs that ended early | 12; 14 | 20; 3 |

The judge learned only that a drain which is refused as a bridge's excuses no name, which is stricter. On the candidate it noticed all 40 planted errors and passed 4 clean runs.
On the release before it noticed 39. The other plant shows a restore one phase too early, and there a commit in flight had taken effect, so the phase shown was a lawful one.

## Findings

| | What happens | How often | The release before |
|---|---|---|---|
| 1 | **A refused drain of several hosts may drain some.** Of five hosts, the paths from 0 to 3 and 4 are dead. `relay drain` of 1 and 2 says that it could drain neither and exits with 1, but the one that carries no detour leaves. Nothing is lost. | 6 of 11 scripted jobs on the candidate, 1 of 3 on the final code | Drains both, and loses a healthy host |
| 2 | **A launcher that leaves to be replaced can't vote.** With `--replacement-wait`, one host of three loses its process, host 0 reboots in the wait, and the job ends. [Limits](../../docs/limits.md) lists this. | 2 of 2 on the candidate | 2 of 2 |
| 3 | **On overloaded cores, a cut was told after 41, 72 and 95 s, where 32 s are promised.** One host of four lost its interface before the first commit, with 12 processes, a key, a directory and `--short-timeout 8`. The lists were right. Starved agents may count as paused, but the cause was not traced. | 3 of 3 on the final code with 8 to 27 runnable tasks a core. 0 of 2 on quieter cores (30 s), and 0 of 6 with a lighter client. | 86 s in 1 of 2, under the same load |
| 4 | **On overloaded cores, epochs or the making of conveyors stalled for up to 57 s,** at times before any fault. The fault driver itself ran up to 15 s late. | 1 job on the candidate and 15 on the final code. Two of those plans were repeated on quieter cores: 0 of 3, and 0.5 s in place of 15. | 2 of 3 runs of one such plan, beside 1 of 3 on the final code |
| 5 | The crash of the only bridge is told only after the timeout. The cut begins with that crash, so this is the judge's known mistake. It was left as it is. | Once on each build | Seen by the earlier check |

Two findings of the earlier check no longer show: the drain of the only bridge (0 of 2 on the candidate, 0 of 1 on the final code),
and the healthy host that was named when a paused bridge woke (0 of 3 on the final code). Its third, bug 1521, was not tried again.
Of the other jobs that ended early, the plans had taken the quorum, all hosts or more than the copies cover, or sent SIGTERM to the only bridge. Not all of their records were read.

## Not covered

Few deadlines were measured on quiet cores. P8 and P9 were not measured, and P10 only for damaged bytes and a missing key. Few jobs had over 100 hosts, and probes were not counted.
Whether slices were dealt again was not recorded, only that each counted once. The rule of succession was aimed at, but can't be seen from outside.
Other launchers than `relay run`, UCX, C, Python, threads, slow round trips, pause limits, faults of disks or memory, `--drain-slow`, strangers and real machines were not tried.
