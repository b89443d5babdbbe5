# Bug 442: with a short pause limit, a short cut has a running host named

**Found by** someone attacking the fix of bug 440.

**How it shows.** At a round trip of 80 ms and the default timeout, one cut of 3.3 to 4.8 s had a host given up for a pause in 5 of 14 jobs, and in 3 of 15 before that fix. It also did with a limit of 4 s at a timeout of 60 s, and of 5 s at 120 s. With a limit of 10 s it did in none of 162, at timeouts of up to 300 s.
The fix of 440 extends it to a host that has no process left: 4 of 55 jobs, where none was. That fix stays, since its hang came at any limit.

**Cause,** by reading. The question reaches the peer's kernel, and the cut catches the answer. A cut is noticed only after a keepalive interval, so one of about that length counts in full.
Once it heals, the kernel acknowledges at once, while the answer waits for TCP's next try.

**Fix.** The roll call that follows the question is caught by the same cut. Any write that has missed its second try now starts the limit afresh.

**A try that failed.** To count every overdue write let the limit strike up to 10 s late where the paused agent's socket was full. A write that only lacks room does not count.

**Cost.** One more question to the kernel at each look at a peer with an overdue write.

**Tests.** `cluster.cuts.CutsThatNoAgentSees.test_under_a_shorter_pause_limit` and `PauseMonitor.ACutThatCatchesOnlyTheAnswer*`. A story for the simulator passed without the fix too, and was dropped.
