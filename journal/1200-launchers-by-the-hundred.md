# Does the full mesh work at 256, 512 and 1,000 hosts? Yes, and the sparse one does not

**The problem.** [The limit of 512](834-a-full-mesh-up-to-512-hosts.md) was chosen without a run of that size, and larger jobs kept the sparse mesh and its bugs.

**Method.** Commit 43d67413, on one idle machine of 32 threads. Each host was a network namespace on a bridge, with one launcher, one process and default settings.
The program counted, committed to a directory, and checked every entry after each commit and restore. One host was killed. Then the first sixteenth of the hosts was split off.
Then one launcher was paused for 35 s and woken, and the job ended. The full mesh at 1,000 had only the limit raised. Times are seconds until the last survivor had got there.

| | 256, three runs | 512, three runs | 1,000 full, one run | 1,000 sparse, one run |
|---|---|---|---|---|
| The job has formed | 1.8, 1.2, 1.3 | 4.6, 4.4, 4.0 | 14.4 | 19.0 |
| The kill is told | 0.8, 0.8, 0.7 | 0.8, 0.7, 0.7 | 2.1 | 1.0 |
| ... and the job has regrouped | 1.2, 1.1, 1.0 | 1.4, 1.3, 1.5 | 4.1 | 2.1 |
| The split is told to the majority | 30.6, 30.2, 30.7 | 30.8, 30.7, 30.7 | 51.0 | **to nobody within 110** |
| ... and to the minority | 30.5, 30.6, 30.7 | 30.5, 30.7, 30.7 | 35.4 | 54.9 |
| From the order to stop until all launchers have ended | 3.8, 2.9, 4.2 | 5.5, 3.9, 4.3 | 13.5 | not reached |
| Descriptors of a launcher | 522 | 1,034 | 2,009 | 45 |
| Its private memory, in MB | 1.8 | 3.3 | 5.9 | 3.7 |
| Cores that all launchers use while the processes are stopped | 0.95, 0.77, 0.79 | 3.6, 3.2, 3.1 | 9.0 | 0.6 |

In the full mesh every list had the right length, the pause failed nothing, every surviving launcher exited with 0, and no entry was wrong.

**What is late.** At 1,000, the split was told 19 s after the promised 32. One kernel carried two million sockets there, and agents that share a machine in such numbers don't sign. That is [bug 65](bugs/65-many-agents.md).
Neither that delay nor the sparse mesh's silence was traced. The split took the sparse mesh's three hubs, after which all agents call all at once.

**Choice.** The full mesh costs a hundredth of a core on each of 1,000 hosts, and the sparse one fails at the very size that it was made for. So the sparse one goes.

**Again, without the sparse mesh.** The same faults ran once at each size at commit 51334fec. No entry was wrong, the pause failed nothing, and all 239 and 479 surviving launchers exited with 0.

| Hosts | The kill is told | ... and the job has regrouped | The split is told to all | All launchers have ended |
|---|---|---|---|---|
| 256 | 0.5 | 0.7 | 30.4 | 2.4 |
| 512 | 0.7 | 1.2 | 30.9 | 5.5 |

At that commit, `SlowRanks.ACountOfSkewedKeysIsExactBesideAPausedRank` also passed with 4,096 processes on 256 emulated nodes, at `COUNT_STEPS=700000`.
