# Bug 438: a loss ends a job whose directory has no room for a second checkpoint (open)

**Found by** a tester of the operator's tools.

**How it shows.** `relay-kmer` commits once, so room for one checkpoint does until a process dies. The survivors then fail with "No space left on device", or on a read-only directory. Nothing is lost: a new job goes on from the checkpoint. So it was at 149963b.

**Cause.** A restore from memory writes its commit to the directory again, and that must succeed, since the commit in memory may never have got there. [The page on state](../docs/state.md#a-directory) asks for room for two.

**Left to try.** No fix has been built. The write could be optional if the directory's newest commit is the same one. But that needs its files read and verified first, or a damaged commit would pass for a copy ([bug 259](../README.md#known-issues)).

**Test.** `known_bugs.438-no_room_for_a_second_checkpoint`.
