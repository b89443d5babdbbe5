# Bug 77: a crash under a paused agent was told only when that woke (open)

**Found by** the review of commit 149963b that made the first list of bugs.

**How it shows.** While a launcher is stopped, one of its processes is killed. Its neighbours' sockets close, but nobody is told.

**Cause.** Only a node's own agent reports its exits.

**Fix.** A process whose link has broken calls that rank again and again, if no ruling comes within a second. A paused process's kernel takes a call or ignores it.
So one whose host *refuses* every call for the timeout is dead or behind a firewall, and either may be named. The ruling names just that rank, if its agent has not reported and nothing else explains the failure.
At a timeout of 4 s, the other hosts are told after 5.6 s.

It may be alive, and the fault the caller's. So [the one judge](../835-one-judge-of-removals.md) grants that only if the job could spare its whole host.

**Cost.** The protocol changes. The simulator has no calls between processes, so only real jobs test this.

**A try that failed.** The process could leave a message with a MAC in a socket, for the kernel to send only as it closes that. But Linux holds nothing back for long:
with `TCP_CORK` or `MSG_MORE` it left after 0.21 s, and with the lowest pacing rate at once.

**Open.** The news waits for the agent if the job could not spare the host: it is the first of two, or its loss might cost a commit. The paused host's own processes always wait.

**An attempt to break it** found that it also waits if the others are making a conveyor, and the dead process was to call them all, as rank 0 is. `known_bugs.77-caller_dies_under_paused_launcher` shows that.
No fix was tried. They would have to call a peer that is merely late again and again, which fills its queue if it is paused.
By reading, a process also watches each peer only once in a generation, and at most four at a time.

**Tests.** `UnderAPausedLauncher` in `launcher.test_paused_host`. `known_bugs.77-crash_under_paused_launcher` has two hosts, and is expected to fail.
