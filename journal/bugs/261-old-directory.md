# Bug 261: a directory that comes back old or empty is not always caught up

**Found by** the comparison of the documents with the brief: row D14 of [the list of promises](../verification/list-of-promises.md).

**How it shows.** A new job goes on from an older commit, or from phase 0, if its directory was put back or emptied. A running job
catches the directory up at its next commit if that still has the job's claim. If the claim is gone or an older one, the job is aborted, and what it
held in memory ends with it. Processes that see different directories, as on disks of their own, are [refused before any work](03-local-directories.md).

**Given up.** A new job has nothing but the directory. One that was put back after three phases is, byte for byte, that of a job which was killed
after one, and an emptied one is that of a first run. Those must go on. The job redoes the phases, so its answer is right.

A running job could claim the directory again. But it sees the same as a side that was paused and overtaken, whose directory the user has since
emptied or put back in order to start another job there. If that side wrote its state, the new job would go on from it and give a wrong answer,
which [the fence](02-stale-side.md) is there to prevent.

**A backup can be such a directory.** A tester of the operator's tools ran `tar` beside a job. Five of 380 copies restored as phase 0, and `tar` had
failed for each. It lists the folders, and the job renames or removes them before they are read. What is left is the claim, just as
after a job that was killed in its first phase, or after the last commit was removed in order to start afresh. A mark of the first commit, kept beside
the commits, would catch most such copies, but would refuse that documented way to start afresh too. It was not tried.
[The documents](../../docs/state.md#a-directory) now say how to make a backup. Of 457 made so beside a running job, all restored.

**A witness outside the directory** was considered later: each host would note the last phase under `~/.relay`. But to put a backup in place, and to remove
the commit in order to start afresh, are documented, and are the same acts as the faults. The witness would refuse both, and a job on other hosts has none. It was not built.

**Fix.** The user is the witness. A job goes on only with `--resume`, which demands a commit, and `--resume=N` demands N phases. So an emptied directory and a backup
that restores as phase 0 are refused. An older commit that is whole passes if no number is given, which is now among the limits. See [entry 1700](../1700-going-on-only-when-told.md)
and `state.cases.EarlierJobs`.
