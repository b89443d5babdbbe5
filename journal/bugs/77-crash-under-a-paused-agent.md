# Bug 77: a crash under a paused agent is told only when that wakes (open)

**Found by** the review of commit 149963b that made the first list of bugs.

**How it shows.** While a launcher is stopped, one of its processes is killed. Its neighbours' sockets close, but nobody is told.

**Cause.** Only a node's own agent reports its exits.

**Given up,** where nothing of the job runs on that host. With the agent paused and the process dead, nothing that holds the secret may be running on that host. All that comes from it is its kernel's closes, resets and refusals.
A firewall that rejects, or a forger, makes the same of a process that is only paused with its agent. And a process that has finished its epoch and left makes them too.
To believe them would name the healthy, which is worse than to wait.

**A try that failed.** The process could leave a message with a MAC in a socket, for the kernel to send only as it closes that. But Linux holds nothing back for long:
with `TCP_CORK` or `MSG_MORE` it left after 0.21 s, and with the lowest pacing rate at once.

**Left to try,** where something does, or packets can be signed. It was not built. Another process on that host can know for certain, if there is one and it is running. It would need a watch on each neighbour, and a way of its own to an agent elsewhere.
That would tell only the other hosts, and only if they are a quorum and the paused agent can't be alone in knowing an epoch to be done. Their `regroup()` would still wait for it to wake.
A second watcher beside the agent can be paused with it. A connection from each process to another host's agent, with packets that the kernel signs, would make a close worth believing wherever signing works.

**Test.** `known_bugs.77-crash_under_paused_launcher`, which is expected to fail.
