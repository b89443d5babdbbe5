# Bug 1540: a cut at the end of a phase passed for a deadlock

**Found by** an independent check of overflow memory, once, in a pipeline of `ByteMailbox`es under a one-way cut of 5 s.

**How it showed.** A right program failed as `misuse`: "rank 0 waits for rank 0 to finish a phase". No retry follows that, so the job lost the commits in its memory.

**Cause.** A mailbox for large items has two conveyors, and the epoch of its desk ends after that of its items. `finish()` goes on calling both, and each call
marked its conveyor as awaited. But one whose epoch was done was not marked as advanced. So if a cut held up only the desk, every process seemed to wait for
the *next* epoch of the items, in which none took part.

**Fix.** A conveyor counts as awaited only while its epoch runs. That is judged where a process describes its wait, so it holds for every caller.

**Test.** `Standstill.NotWhileACutKeepsAMailboxOfLargeItemsFromEnding` deafens only the desk's links. Without the fix it fails with the same message.
