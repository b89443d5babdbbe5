# Bug 2741: five small faults of the launcher

**Found by** models that tested Relay as operators, or read the code.

| How it showed | Cause | Fix | Test in `tests/launcher` |
|---|---|---|---|
| One host of another build ended a start despite `--min-nodes` | Any difference abandoned the start | That host is left out. The job's build is node rank 0's, so the comparison waits for it | `test_other_builds.py` |
| `--restart` tried a refused build ten times | The refusal killed the process with a signal | The agent notes why it refused, and the launcher does not try again | `test_other_builds.py` |
| `--join` got no answer from a launcher that was not yet admitted | Only one with members answered | So does one that is in touch with members | `test_joining.py` |
| The launcher kept up to two mappings for each process that it had restarted, of about 65,000 | It needs each one's conduct for its exit code | It keeps a copy of the header, once the process is dead and in no generation | `test_shortage.py` |
| A refused `relay drain` of several hosts gave the others notice | Each host judged its own order | All are asked for objections first | `test_after_a_drain.py` |

**Cost.** `relay drain` takes one more round trip. A host whose program objects in `objection_to_drain` still stays alone, since that is known only within the hand-over.

## Two that are meant

**A launcher that has lost all its processes exits with their code, though the job recovers.** It can't know that the job will finish.
And a supervisor repeats the command only after a failure, so 0 would keep that host from ever coming back.

**Without a pause limit, a rank that hangs holds the launchers of a failed job.** It may only be paused. When it wakes it can regroup with the agents that have kept their votes, and finish the job.
So to end it would break the promise that a pause only delays.
