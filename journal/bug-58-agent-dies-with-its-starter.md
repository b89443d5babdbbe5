# Bug 58: with a PID namespace for each rank, one rank's end kills the host's agent

**Open.** `known_bugs.58-agent_dies_with_its_starter` shows it.

**Cause.** The agent lives in the namespace of the process that started it, and the kernel kills all of a
namespace with its first process. No process can leave one.

**A try that failed.** Each PID namespace got an agent of its own, with a vote, while the host stayed one node
for shared memory and for a commit's copies. The loss of one rank of four was then survived.

**Attempt to break it.** The quorum was then counted in containers. With 3, 1 and 1 ranks on three hosts and the
first cut off, that one host regrouped and the two healthy ones were refused. Crashes of most ranks, which had
been survived, were refused a regroup, and rank 0's crash still ended a job of two. That was worse than the bug, so the
fix was undone.

**What it would take.** One vote for each node, shared by its agents, in such a way that two of them can't cast it for
different sides, and that one whose death its neighbour has seen does not count against the rest. That changes the
regroup protocol.
