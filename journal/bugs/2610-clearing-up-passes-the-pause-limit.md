# Bug 2610: the pause limit drops rank 0 while it removes an older commit

**Found by** a model that tested Relay as an operator.

**How it shows.** On a slow disk, the pause limit drops rank 0 while it removes the files of an older commit.
It took 32 ranks, a limit of 2 s, and 80 ms for each `unlink`. 08f545a7 had one file a rank, and passed.

**Cause.** `Directory::remove_older` has rank 0 remove every rank's files. The thread that gave signs for a commit stopped five limits after the caller's last own sign, however the work got on.

**Fix.** [One rule](../2780-whose-code-is-running.md) spares all of Relay's own code, and no loop gives signs any more.

**Test.** `fault.own_work`.

**Cost.** See that entry.
