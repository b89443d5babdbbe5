# Bug 268: One lost retry breaks a link to a paused process (open in part)

**Found by** someone attacking the fix of bug 266.

**How it shows.** A process is paused, and its kernel drops bytes that it had offered room for. About a minute into the pause, a cut of 1.5 s meets one of
the sender's retries. 30 s later the epoch fails with `broken_link`, and nobody is named: 3 of 4 runs at a timeout of 7 s, and 2 of 5 at 65b7d43.
The drop was forced, by lowering `SO_RCVBUF` from outside, and the cut was aimed. Where no retry is lost, the job goes on only at the next one, up to 30 s after the pause.

**Cause.** Once a window has shrunk to nothing, Linux [gives up after a silence of twice the limit on back-off](../18-packets-and-wake-ups.md#a-stall-after-a-long-pause).
So retries that have reached the limit have no margin for one that is lost. From Linux 6.15 Relay sets that limit to 30 s, or to the timeout plus 1 s if that is more,
so that cuts don't stall a link for minutes. By reading, the same comes after four minutes at the kernel's own limit.

**Fix.** A lower limit makes it worse, as [bug 266](266-stall-after-a-late-handshake.md) showed, and a higher one only puts it off and lengthens the stall.
So a sender that is calling `advance` raises it only while a retry goes unanswered, to two thirds of the silence. The next retry is then 10 s later. The tests are `DeafnessWatch.LeavesAMarginForALostRetryToAPeerWithoutRoom` and, on real processes, `cluster.stalls.ShrunkWindow`.

While the sender computes, its control thread does the same (`BackOffKeeper`). That costs a system call for each link every 6 s. The second case of `cluster.stalls.ShrunkWindow` fails without it.

That test's set-up once failed. It gave the receiver a second by the clock to grant credit, and a sender without credit has nothing to be dropped. With that second taken out, 7 set-ups of 8 failed in the same way. It now counts the receiver's turns.

**What is left.** A sender that is paused itself raises nothing. A limit that is set beforehand does not help, since retries grow to any limit, and then have no margin again.
Only [a link that outlives its connection](68-kernel-gives-up-first.md) would.

**Test.** `known_bugs.268-lost_retry_at_a_shrunk_window`, expected to fail. It starts the retries 15 s apart by a route, to save time, and does not show the bug before Linux 6.15.

**Fixed later.** [A link now outlives its connection](../1750-a-link-outlives-its-connection.md). Retries are at most 5 s apart, and if the kernel gives up, the link gets another connection. `cluster.stalls.ShrunkWindow` waits until it has, also while the sender is paused.
