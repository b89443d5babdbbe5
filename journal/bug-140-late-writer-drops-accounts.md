# Bug 140: the statistics lack healthy processes if a paused low rank wakes late (open)

**How it showed.** Ranks 0 and 1 of 10 were paused for 7 s as the job ended. The file said `done`, and had five to
eight of the other ranks as not reported. Nothing warned of it.

**Cause.** The others give up rank 0, hand their accounts to rank 1, and exit. Rank 0 wakes. Rank 1 then hands it only
its own account, or is asked for only that, and what it holds of the others is dropped.

**Why it is open.** No fix was tried, since neither of the two that were weighed is small. Rank 1 can't pass the
accounts on: it adds each to its sum and drops it, to bound its memory, and no message carries a sum. If it
wrote the file instead, it would race with rank 0, which may already be writing, and the thinner file could come last.
A sound fix needs a message for a sum, and sums that can be merged without counting a process twice.

**Test.** `known_bugs.140-late_writer_drops_accounts`, which is expected to fail.
