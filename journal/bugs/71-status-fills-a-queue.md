# Bug 71: polling `relay status` had a paused process named

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Each enquiry leaves a call in a paused process's queue. Once that was full, a new conveyor's links could not be made, and the process was named. A low `somaxconn` did the same.

**Cause.** The kernel ignores calls to a full queue, just as a firewall would, and a call that was not taken counted as a dead link.

**Fix.** A caller that has had no answer for a quarter of the timeout asks, through its own agent, the agent of the process that it calls. That one asks its kernel (`sock_diag`) whether the queue is full.
If it is, the caller's clock starts again. The clock never runs more than half the timeout ahead of an answer, so a pause of the whole host only delays too.
To ask only whether the process is alive would have let a paused one hold back the news of a real firewall. To keep enquiries out of the queue would take a second port for each process, and leave a low `somaxconn` as it was.

**Tests.** `launcher.test_full_queues`, `ControlPlaneTest.ACallThatMayHaveMetAFullQueueIsNoDeadLink` and `ListenQueue.*`.

**Cost.** Two new messages, `QueueQuery` and `QueueState`. A link that can't be made while the agent at either end is paused is told up to half the timeout and a second after that wakes, where it was told at once.
For calls between processes too, a timeout under 2 s now acts as 2 s. On a kernel without `sock_diag` a full queue still passes for a dead link. `relay status` calls a process with a full queue unreachable.

**Attempt to break it.** Not broken. A firewall that drops or resets was told at the timeout plus 1.5 s, for timeouts of 2 to 30 s. A full or nearly full queue named nobody, also with
either agent paused, or with the process woken for moments. A firewall in front of a paused process whose queue is full is told only after that wakes.
