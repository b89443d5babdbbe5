# Bug 257: a commit is gone with its last copy

**Found by** the comparison of the documents with the brief: row D14 of [the list of promises](../verification/list-of-promises.md).

**How it shows.** With one copy and no directory, two nodes that are lost together take a part of a confirmed commit along. Every
survivor is told `the committed state is gone`. With `may_start_afresh`, the program has asked for phase 0 in place of that error, and
`phase()` says so; its answer is still right (`state.cases.Restores`). A new job whose directory has a damaged file is aborted with the
file's path (`state.directory.BadFiles`). In none of these is anything restored in part.

**Given up.** Once every place that held some bytes is gone, two runs that differed only in those bytes leave the same survivors, so nothing
can bring them back. More copies or a code only move the number of losses at which that happens: memory is gone when all nodes
are, and a directory when its disk is. `copies` and `directory` let the program choose that number. A second copy by default would take half as much
memory again, and leave this bug for three nodes. Where a copy is left, see [bug 259](259-damaged-file-beside-a-copy.md).
`known_bugs.257-more_losses_than_copies` shows it.
