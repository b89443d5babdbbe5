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
So it does if the dead process was late for an empty epoch, in which its neighbours on other hosts have voted early: `known_bugs.77-crash_after_early_votes`.
By reading, a process also watches each peer only once in a generation, and at most four at a time.

**A try for each of those two,** of one line each. Both cases were then told after 6.2 s, at a timeout of 4 s. Neither was kept, since each buys the news with a needless failure.

| Also watch | What goes wrong |
|---|---|
| A peer whose call is awaited | A job with no fault failed as `broken_link`: rank 0 was 8 s late, and a firewall refused its port, which no link needs. Without the try it went on. Nor is a peer watched that dies after the first call, and to call again and again fills the queue of one that is paused. |
| A peer whose link closes after an early vote | By reading, that peer may have heard `done` and ended in good order, while a paused process holds up this one's `done`. Its port then refuses calls just as a dead one's does, so a pause would fail a finished job. |

Asking the peer's agent first would mend the firewall, and a call that is kept open the late death. For the early vote only that paused agent knows how the peer ended, so the witnesses would have to vouch that nobody is done. None of that was built.

**Tests.** `UnderAPausedLauncher` in `launcher.test_paused_host`. `known_bugs.77-crash_under_paused_launcher` has two hosts, and is expected to fail.
