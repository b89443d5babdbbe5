# Bug 168: cuts that healed in time gave a false `misuse`

**Found by** someone attacking the fix of bug 56.

**How it showed.** One process pushed a word and called `finish()`. Another pulled until it had the word. After a cut of 0.8 timeouts, or two short ones, the job failed as a deadlock.

**Cause.** The second fix of [bug 56](56-extra-container.md) took an item to have arrived by the timeout. It was waiting for TCP's next retry, while the roll call got through on fresh connections.

**Fix.** Time says nothing about the network. On several nodes, a wait that an item could end counts only if the conveyor's pushes and pulls are equal over all processes.
That goes for a stream, and for `finish()`, which runs handlers. A wait for room never counts there, nor does a process that left an epoch after its vote.

**Tests.** `FindDeadlock.*`. The cuts that showed it end well again.

**Cost.** Some deadlocks hung again, until [bug 171](171-deadlocks-that-are-not-certain.md) brought counts of bytes. A `WaitReport` has the counts.
