# Bug 39: walks, searches and pauses failed with `overflow`

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With default options and no fault, the documented walk and a breadth-first search failed. So did a pause of 5 s, a
gather of 70 KB values, and 3.3 MB of large items under a cap of 4 MiB.

**Cause.** Overflow memory had a cap by default, though a handler can't wait and nothing bounds what it sends. And an item
lies in one piece, so a ring refused one for which it had room in two.

**Fix.** Without `overflow_bytes`, the old sizes are only what is set aside. Beyond them the queue takes pieces of 1 MiB,
and frees each as it empties. `Updates::backlog_bytes()` reports those. If the system refuses one, the phase fails everywhere with
`overflow`. Under a cap, the entries are moved together when that makes room.

**Tests.** `cluster.Handlers.WithoutACap...` (two), `WhenMemoryRunsOutThePhaseFailsEverywhere`, and the unit test
`Backlog.KeepsOrderAndBytesAsItWrapsAndRefusesOnlyWhatDoesNotFit`, which used to allow two items of waste.
`Recovery.DoesNotRetryAnOverflow` now sets the cap that used to be the default.

**Cost.** Without a cap, `memory_bound_bytes()` does not cover all that handlers send, and an endless fan-out uses up the memory. Where the
kernel overcommits, that ends in a killed process, which is named lost. Items of different sizes may each cost a move of the queue while it is within two items of its cap.

**Attempt to break it.** A fan-out of 2 million items a process ended with `done` under ASan, and gave its memory back.
