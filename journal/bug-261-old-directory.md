# Bug 261: a directory that comes back old or empty is not always caught up

**Found by** the comparison of the documents with the brief: row D14 of [the list of promises](../docs/promises.md).

**How it shows.** A new job goes on from an older commit, or from phase 0, if its directory was put back or emptied. A running job
catches the directory up at its next commit if that still has the job's claim. If the claim is gone or an older one, the job is aborted, and what it
held in memory ends with it. Processes that see different directories, as on disks of their own, are [refused before any work](bug-03-local-directories.md).

**Given up.** A new job has nothing but the directory. One that was put back after three phases is, byte for byte, that of a job which was killed
after one, and an emptied one is that of a first run. Those must go on. The job redoes the phases, so its answer is right.

A running job could claim the directory again. But it sees the same as a side that was paused and overtaken, whose directory the user has since
emptied or put back in order to start another job there. If that side wrote its state, the new job would go on from it and give a wrong answer,
which [the fence](bug-02-stale-side.md) is there to prevent. `known_bugs.261-old_directory` shows the first case.
