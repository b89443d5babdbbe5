# What do the mends of hangs and limits leave open?

These follow [the first mends](2572-what-the-first-mends-leave-open.md), from 711d4c15. [The open bugs](../tests/known_bugs/README.md) has a row for each that is known.

## Still wrong, or can lose a commit

| Bug | What | Left to try |
|---|---|---|
| 2636, 2638 | A retry repeats a change outside a phase, or undoes a setting | [A wider undo](2700-what-a-retry-repeats.md) made three right programs wrong, and was taken out. A refusal in calm runs was not tried |
| 2630, 2631 | An argument from a later state; a change after a resumable call | Their files argue that no rule tells them from right programs. Nothing was built |
| 2637 | A replacement in a loop around `regroup()` or an inner `run_with_recovery` | Places for inner calls |
| 2910 | An inner `State` in a loop around `commit()` hides that answers are lost | A count for each `State` |
| 2821 | A pointer dangles after an iteration | Four ways were weighed, and none built |
| 1303, 300 | System libraries and some closed plugins; jobs of one name | |
| 2911 | The only bridge goes before its paths are known to be dead | See its file |
| 63, 1302, 211 | A lost quorum | No new attempt |

A total in a global is still short after a loss.

## What the testers found

Each was a model that had written none of the code.

| Part | Code | Finds | Outcome |
|---|---|---|---|
| A record against the promises: 90 jobs with a checker of its own, and 81 of the outside check | 711d4c15 | 6, of which five lost a commit | All mended. One came back in another form, and was mended again |
| Clients and connectors | 711d4c15 | 3 wrong answers and a hang | All mended |
| The operator's tools | 711d4c15 | 5, of which two lost commits | 4 mended. The fifth is 2717 |
| Retries and newcomers | 59a5ce4d | 9, of which five were new | Those five went with the wider undo, or were mended. The rest are 2636 and 2637 |
| Scratch files, `Results` and the pause limit | 59a5ce4d | 2, of which one was new | Both mended. A form is left as 2910 |
| Starts, builds and reads | 59a5ce4d | 4, of which three were new | All mended |
| Bridges | 8c9084cf | 6, of which three lost a commit | 4 mended. The others are 2912 and 2913 |
| The last mends of `State` | ec6fb78a | 7, of which four were new | 4 mended. One wrong answer is new and stays, in 2638. The others are in 2634 and 2715 |

No tester has tried the last mends of bridges, or those of the last row's finds. The bridges' cases were run again, and passed.
Three of those mends have no test on real processes in this repository: small packets that passed the path test, a bridge that left while the job loaded its input, and the bridge among seven hosts.
[A second reader](verification/changed-tests-for-hangs-and-limits.md) found weaker tests, most of which were made strict again. Its last mend of the simulator's checker was applied after it had finished.

The outside check's rule on committed slices raises alarms since a restore shows the start of the phase. One alarm was traced, and nothing was lost there. The rule needs to count the slices that are made again.

## The network, against its aims

[Entry 2900](2900-the-limits-on-real-machines.md) has the runs on real machines.

| Case | Aim | Now |
|---|---|---|
| All the soak's faults in one job of 256 machines | It goes on, and verifies | It does, at 711d4c15. Later code ran a part of them |
| A rack's cut there | All told within 32 s | 30 to 33 s, of which 2 are the cut's own spread. Up to 62 s beside a host of 1 Mbit/s |
| Two racks that can't reach each other | Only a delay | No round took longer |
| 1,000 nodes | Starts, verifies and outlives a kill | It does, emulated on 500 machines. 1,000 were refused |
| One link of 48 at 250 kbit/s | As fast as 08f545a7 | 4 to 5 epochs in 40 s, and 3 with 08f545a7 in the same harness |
| A split of 128 hosts on two cores; of 250 on six | Told within 32 s | Not within 50 s on a crowded machine, and 37 to 44 s on four cores. 250 were not run |
| 100,000 fresh seeds, and 300 jobs of the outside check | No find | 111,000 seeds at 711d4c15 gave five finds: bug 2746 twice, bug 76, and two errors of the checker. 14,000 on the last membership gave none. About 120 jobs ran |

## Not attempted

- The rows 45, 56, 58, 78, 136, 142, 169, 171, 189, 233, 1106, 1129, 1368 and 2557, and the other rows on who is named. Their files have the earlier attempts.
- The loss of all holders during a catch-up, a `Checkpoints` that is made in the retried function, and a phase that gives up under steady kills.
- One probe for each pair of agents, resets at round trips of seconds, and UCX's waits.
- Timing `State`'s calls at ten times their size, but for slices.
- The manual's contradictions on the rendezvous's call, names, UCX, order and default memory.

## What the mends cost

None was timed on a quiet machine, and the manual's figures are from before them.

| Mend | Cost |
|---|---|
| [Paths are tested](2743-paths-are-tested-before-a-host-goes.md) | Two messages of 10 KiB for each host, before a drain or an eviction |
| [Probes in turn](2781-a-slow-link-among-many-hosts.md) | Above 128 links, an idle one's silence shows only 2 s after its next use |
| [Beyond a cap lies a file](2820-beyond-a-cap-lies-a-file.md) | 192 KiB more for a capped container. An endless fan-out fills half a disk before it fails |
| Packed lists give pages back | Up to 30% more processor time over many phases |
| Python's exact sums | Twice the bytes. A million integers took 0.48 s for 0.20, in one run |
| A start outlives a reset | A launcher that exits with one is missed 5 s later |

## Leads that nobody has followed

- A capped spill with no free descriptor may fail as `overflow`. The scratch file's offset only grows, so `ulimit -f` may end a long circle.
- Values' destructors run as Relay's own work, so the pause limit may spare a loop there.
- `dlclose` in a forked child, while another thread holds the registry's lock.
- A backup without `relay-jobs` may let a spent name start with another command. The new refusals of `--resume` may strike a backup whose first stage has no commit.
- A first job may take its directory back from a second that has just lost its rank 0.
- A notice that is called off without a regroup may keep a later SIGTERM from committing slices.
- A drain may misjudge the heirs' room if the leavers' parts are much larger than theirs.
- A joiner whose channel breaks between its placement and the roster fails.
- Heavy packet loss among more than 16 hosts, where TCP now backs off, had only a few episodes.
- A struct with padding in the manifest is encoded whole, and nothing refuses that. It has now twice made manifests differ, which only the builds with Clang showed.
