# Bug 1425: the eviction of a healthy host uses up a spare copy

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it shows.** A host that answered was evicted. Two processes were killed before the restore had ended, and a commit with two spare copies was gone. With a drain in its place, the state survives.

**Cause.** An evicted host is treated as lost, and hands nothing over, even if it could.

**An attempt that was undone.** `relay evict` first drained a working host. It removed one whose agent or processes did not answer in 2 s, whose program stayed outside Relay for 10 s, or whose drain took over 60 s.
That mended the case, though not for a host in a long computation. But a host behind a bad path passes for working, and its drain waits until Relay has dropped the other end.

| Independent checks found | Before | With the attempt | Then |
|---|---|---|---|
| One end of a dead path is evicted | 0.3 s, one host goes | 29 s, both go, in 4 of 4 runs | Mended by asking its agent whom it can't reach: 7.6 s |
| Another host's launcher is paused | 1 s | An error after 127 s, in 3 of 3 | An error after 62 s, with the notice standing |
| The command itself is behind the dead path | 0.3 s, one host goes | 27 s, both go, in 4 of 4 | Not mended |
| The same path, with `--short-timeout 8` | 0.3 s, one host goes | 7.5 s, both go, in 4 of 4 | Not mended |
| The path drops only large packets | One host goes | Both go, in 11 of 11. With one regroup left, the job ends | Not mended |

To lose a second host in the very case that the command is for is worse than the bug.

**Weighed.** To refuse a host that answers would keep a stuck program, which answers too. To drain always has the same faults, and makes every eviction wait for the regroup.

**Fix.** The agent that gets the order pings those hosts, and refuses if any answers within a second. The refusal advises `relay drain`, and `--force` is for the stuck program.
No alarm is raised before that second is over, so this refusal costs no phase. A paused agent does not answer, and needs no flag.

**Tests.** `Evict` in `launcher.test_eviction`, and `AgentThatCanRecover.RefusesToEvictAHostThatAnswersAndRaisesNoAlarm`. `WorkingHosts` guards against the first two rows.
