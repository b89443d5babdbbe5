# Does a job outlive all its faults on real machines?

## The questions, written before the runs

One machine has no tunnels, no stolen time and one kernel for all hosts, so it can't answer these.

1. Do 4,096 processes on 256 machines go on and verify through every fault of the soak in one job, and with a slow host and dead paths too? At 54538ec7 the commit was lost.
2. Is a rack's cut told to all within the timeout plus 2 s? It was 33 to 35 s, and the last host heard 6 to 9 s later.
3. Does SIGTERM to every fifth host cost one regroup and no work?
4. Do 1,000 machines start, verify and outlive a kill?

## 256 machines at 711d4c15

They were virtual machines of one core, with 16 processes each and no cap. One job ran for 24 minutes. It counted 8 billion skewed keys a round, and held its table against a replay after each.
A supervisor brought every launcher back with `--rejoin`, 30 s after it had ended. Each fault struck once. A partition takes 2 s to reach all machines, so its times have that range.

**All 34 rounds were committed, and no table was wrong.** A calm round took 20 to 31 s.

| Fault, in this order | What happened |
|---|---|
| SIGTERM to every fifth host | All 51 left within 16 s, at the round's commit. One regroup, and no work was lost. The restore ended 9 s later |
| They come back | 23 s from the stop to the restore's end, of which 19 are the restore |
| A host is paused for 45 s, and a process is killed elsewhere | Told after 1.4 to 1.9 s. The restore ended 9 s after the pause |
| A rack of 32 is cut off | Told after 30.2 to 32.3 s, with all 224 hosts within 0.3 s. Restored 14 s later |
| It comes back | 23 s |
| A split in half for 18 s | A round took 50 s. Nobody was named |
| Five hosts lose 3% of their packets for 50 s | No round took longer |
| Three hosts lose power 6 s apart, the first among them | Told after 31 s, and restored 28 s later. **It took two regroups**: the first still had two of the dead |
| Three dead paths for 70 s | No round took longer |
| Two racks can't reach each other for 90 s | No round took longer |
| One host has 2 Mbit/s, and a process is killed elsewhere | Told after 4 s. Restored 32 s later |
| One host has 1 Mbit/s, and the first rack is cut off | **Told after 39 to 41 s, and the slow host after 44 to 46. The regroup stood still for 37 s**, until 15 s after the cap was lifted |
| SIGTERM to one host, 5 s into a round | It left after 18 s, at the round's commit. One regroup |
| A lasting split in half | All 256 were told after 30 to 33 s. One half regrouped, and rightly found the commit gone |

In the failing row, the slow host sent 3,700 segments a second and opened 50 to 100 calls a second, while the job had nothing to send. A healthy host sent 2,300 segments a second. So Relay's own traffic filled that link.

## 1,000 nodes, emulated on 500 machines

1,000 machines were refused again. So each of 500 ran two launchers of 8 processes, which puts four times the agents' probes on one core. Each column is one job, and both verified.

| | 711d4c15 | With the slower probes of ff3f3dc9 |
|---|---|---|
| From the first launcher's start to the first restore's end | 86 s | 54 s |
| A round of 8 billion counts | Not ended after 142 s; 166 s | 100 s; 121 s |
| A killed process is told to the first host, and to the last | 2.8 and 4.3 s | 9.7 and 14.2 s |
| From the kill to the restore's end | 17 s | 34 s, with a commit to restore |
| TCP segments a second from a machine that waits | 13,000 | 6,800 |

**So the job starts, verifies and outlives a kill, but a round takes four to six times what it does on 256 machines.** At 711d4c15 the median machine was 42% idle while it waited, and the slowest had 31% of its time stolen and none idle.
The second kill came while all cores were full, 3 s into a round, and the first while most waited. We did not trace how much of its late news that explains. Row 65 stays.

## 256 machines again, after the mends

The question, written before the run: do the slower probes mend the failing row, and does a drain of 51 hosts still take one regroup, now that paths are tested first?

This job ran 8c9084cf for 8 minutes. All nine rounds were committed, and no table was wrong.

| Fault, in this order | What happened |
|---|---|
| One host has 1 Mbit/s, and the first rack is cut off | The 224 were told after 32 to 34 s, the slow one among them, and regrouped 6 s later. **The rack itself was told after 46 to 48 s**, where it had been 31 |
| SIGTERM to every fifth host, as a commit was ending | **Two regroups, and a round that was 84% done was made again.** The slices stopped after 11 s, and the notice's 15 s ran out during that stop. So that cost depends on when the notice comes, and is not mended |
| Two racks can't reach each other, and a process is killed | Told after 0.7 to 2.3 s, and restored 11 s later |
| A rack is cut off for 25 s | A round took 55 s. Nobody was named |

That commit had slowed the search for thirds among many hosts, which a unit test showed to put off a verdict. We blamed it for the rack's late news, undid it, and ran 7ef11ff3 to check.

| Fault, in this order | What happened |
|---|---|
| A process is killed | Told after 0.6 to 1.1 s, and restored 10 s later |
| A rack is cut off, 25 s after that | All 256 were told after 30 to 33 s, within 0.3 s of each other. Restored 15 s later, and that round was committed |
| One host has 1 Mbit/s, and the first rack is cut off | **The rack was told after 48 to 52 s. The 224 were told after 59 to 62 s, which was 4 s after the cap was lifted.** They restored, and committed that round |

That job verified only its first round: hosts came back just after each later commit, which skips the replay.

**So the guess was wrong, and this row is not mended.** The majority's news took 39 to 41, 32 to 34 and 59 to 62 s in the three runs, so those can't show that the slower probes gain or cost anything here.
The slow host made a third as many calls as before, but still sent 3,200 to 4,700 segments a second, loopback included. A verdict needs the vote of every running agent, and that one waits in the same queue.
The rack's delay may be the allowance of six round trips for a slow peer. Neither was traced. The agents' full mesh is the next suspect: see [entry 2781](2781-a-slow-link-among-many-hosts.md).

All these runs took 408 core-hours.
