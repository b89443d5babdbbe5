# Bug 1425: the eviction of a healthy host can use up a spare copy (open)

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it showed.** A host that answered was evicted. Two processes were killed before the restore had ended, and a commit with two spare copies was gone. With a drain in its place, the state survived.

**Cause.** An evicted host was treated as lost, and handed nothing over, even if it could.

**Fix.** `relay evict` gives a working host an order to drain, and removes only one that has failed. That is a host whose agent or processes don't answer in 2 s,
whose program stays outside Relay for 10 s, or whose drain is called off or takes over 60 s. If another host or its paused launcher is what holds that drain up, the command says so and the notice stands.

| Option | Why not, or why |
|---|---|
| Refuse to evict a host that answers | A stuck program answers too. |
| Always drain first | That fails the generation with nobody named. The eviction of a stuck host would then have to wait for the regroup, and so for every other process. |
| Have the agents do it | It needs a new message, and a second way to take a notice back. |
| **The command drains a host once it has seen its programs call Relay** | It needs only the two orders that exist. |

**An attempt to break it** evicted one end of a dead path. That passed for working, and its drain waited until the timeout had named the other end, in 4 of 4 runs.
So a host has also failed if its agent, at two looks, can't reach a host that answers the command.

**Cost.** A dead host is evicted 2 s later, and a stuck one up to 10 s later. One behind a dead path takes about 8 s. One whose agent gets through but whose items don't takes up to a minute. A working host now exits with 0.

**Open.** A healthy host still costs a copy if it computes for over 10 s, or is one end of a dead path. At any limit, a program that is about to return looks just like one that is stuck, and the command is there to remove the second.

**Tests.** `known_bugs.1425-eviction_costs_a_copy` is expected to fail. `WorkingHosts` in `launcher.test_eviction`. `kmer.hosts` evicts a host whose processes are stopped, and one that works.
