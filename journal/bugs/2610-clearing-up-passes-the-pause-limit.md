# Bug 2610: the pause limit drops rank 0 while it removes an older commit

**Found by** a model that tested Relay as an operator.

**How it shows.** On a slow disk, the pause limit drops rank 0 while it removes the files of an older commit.
It took 32 ranks, a limit of 2 s, and 80 ms for each `unlink`. 08f545a7 had one file a rank, and passed.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Directory::remove_older` has rank 0 remove every rank's files without a sign of life. It should give one after each file.

**Case.** `tests/known_bugs/state/clearing_up_passes_the_pause_limit.sh`.
