# Bug 721: a thread that watched a map's size corrupted the map

**Fixed.** One thread added to a large hash map, and another read `local().size()` every 40 ms, as a progress display would. All 6 jobs crashed or hung.
No wrong `done` was seen, but nothing prevented one.

A read [applies the counts that wait](../142-counts-wait-for-their-segment.md), so it is a write. Readers took turns with each other, but not with the updater.
Such a read now enters the job's thread guard, and waits for the threads that apply updates side by side. If the guard refuses it, it leaves the table alone,
and the phase fails as `misuse`: 6 jobs of 6. Only a read that finds counts waiting pays, once. Several readers at once are still allowed.

Making the read wait for the updater was not tried: an update would then need a lock.

The test is `ThreadHandles.AReadOfALargePartThatOverlapsACallFailsThePhase`.
