# Bug 450: With a pause limit, a process that was busy with short handler calls was named lost

**Found by** a tester of the core.

**How it showed.** Rank 0 got 20,000 items for a handler that takes 1 ms. Under a limit of 10 s it was expelled inside `finish()`.

**Cause.** Only `advance` was a sign of life, and one turn delivers all that has arrived.

**Fix.** With a pause limit, each return from a handler or an operation raises a flag (`detail/work_flag.hpp`). The control thread
lowers it ten times a second, and moves the attendance up. It dates the work 101 ms back, so that the deadlock watch never
takes it for a wait. What a handler sends raises no flag, so one call that does not end is still a pause.

**Test.** `launcher.test_slow_updates`, for a mailbox, a byte mailbox and an operation, and for processes that are stuck.

**Cost.** See [bug 451](451-updates-taken-for-a-pause.md), which uses the same flag.

**Tries that failed.** One delivery loop with a test for the flag cost an empty handler 0.26 ns an item (15%) even without a limit.
So there are two loops.

**Attempt to break it.** 1,263 jobs with and without a limit were exact and in order. Stuck handlers and stopped processes were still named, and deadlocks still told. The flag is seen up to 0.2 s late, which the advice now allows for.
With a limit, each process wakes ten times a second. For the rest, see [bug 451](451-updates-taken-for-a-pause.md).
