# How to split the agent's three large classes? Parts that share one record

**The problem.** `agent_core.cpp` had 972 lines, `membership.cpp` 857 and `peer.cpp` 542. Notices, evictions and paces had each been added to the first, and one of them [broke the farewell](260-who-is-owed-a-farewell.md).

Spreading a class over files leaves one large class, and pure machines would [move every call](110-one-peer-many-machines.md). So each got a record of what is shared, and parts that own the rest:

| Was | Shared | Parts | Lines left |
|---|---|---|---|
| `AgentCore` | `AgentContext`: the mesh, `Lineage`, `LocalProcesses` | `Admissions`, `Drain`, `Evictor`, `SlowHostWatch`, `QueueQueries`, `Leaving` | about 400 |
| `Membership` | `Findings` | `Complaints`, `LoneRuling`, `next_generation` | about 470 |
| `Peer` | `PeerState` | `look`, for all that goes by the clock | 250 |

`relay-sim --trace` printed the same bytes before and after, on 6,700 runs under nine sets of options, at the first try. The simulator has no paces and no questions about queues, so those rest on the unit tests and the launcher's.

**Left.** `Membership` still holds both ballots, since they share `has_settled()`. `PeerState` is open to both of its users.

**A trap.** Code that moves into a new file comes under clang-tidy. Name the files to `scripts/lint`, since all of them take over ten minutes.
