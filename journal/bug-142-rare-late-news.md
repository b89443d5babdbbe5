# Bug 142: news is late in a few rare overlaps of faults (open)

| How it shows | Cause |
|---|---|
| The two ends of a dead link duel for ballots for 36 s. Only in the simulator | Each takes the other for the one that goes, so neither waits in `Paxos::turn`. A wait that grows with the round, whoever led, should end it |
| At a timeout of 30 s, 4 of 25,000 seeds of `troubled-ballots` get the news up to 16 s late | An agent that was paused has doubts that the others wait for: twins of bug 66 |
| A host whose two peers die while it is paused is told a whole timeout after it wakes. On real sockets, and at 149963b too | Not traced |

**No fix has been tried.** **Tests.** `known_bugs.142-seed_7203626` and `142-seed_8024020`, which are expected to fail. The last row has no case.
