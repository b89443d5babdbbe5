# Bug 259: a damaged file lost a commit, though its part was still in memory

**Found by** the comparison of the documents with the brief: row D14 of [the list of promises](../verification/list-of-promises.md).

**How it showed.** A loss took one part of a commit along, and the file of another part was damaged. Every part still had a sound copy, in memory or
on disk, but the job was aborted.

**Cause.** A restore took all of a commit from memory, or all from the directory.

**Fix.** If the survivors hold the very commit that is the directory's newest, by its serial and its writer's claim, they read only the shards that
nobody holds. That also keeps what they have salvaged of a resumable phase. They then write the commit again, which replaces the damaged one. If that fails,
as on a full disk or by `ulimit -f`, the old files stay and the job goes on, since the commit is there already.
The manifest alone says where a shard lies, and no process holds it, so it is written twice, and either will do.

**Test.** `state.cases.Fence`, `state.directory.BadFiles` and `FullDisk`. The simulator's runs with a directory take this path too.

**Cost.** Such a restore writes the commit, where it used to read all of it. The messages of a restore have more fields. Rank 0 writes and syncs one more
file in each commit, `manifest-copy`. Folders without it are read as before.

**Attempt to break it.** 84 random jobs with 2 to 6 kills all ended with the right contents. A damaged manifest still lost the commit, which is mended, and so did a damaged
file in a job that had only read the directory (see below). Later, a full disk aborted survivors that had nothing more to commit, since their write had to succeed.
Now it may fail (`state.cases.Fence`), and a file that would pass `ulimit -f` is an error, not a signal. 114 runs then struck the file calls of that write with a kill, EIO or
lasting ENOSPC, and no commit was lost or wrong.

**A try that failed.** A job that has read a directory and not yet committed holds other shards than the files, so the two can't fill each other's gaps.
So every restore from the directory wrote the commit again, in the job's own parts. That mended the case. It first failed a job that only read from a full disk, and was then allowed to
fail. 252 runs struck its file calls with kills, pauses with a rival job, EIO and ENOSPC, and lost no commit. But it saved what had gone through the reader's types, and then removed
the only good folder: a job that only read, with an edited class that [bug 17](17-changed-struct.md) misses, destroyed a field for good. It also replaced the labels that
[bug 260](260-swapped-across-a-commit.md) records, and `ulimit -f` killed a reader. Losing data by reading, with no error, is worse than an abort that needs both a damaged file
and more losses than copies, so it was undone.

**Given up.** From a restore from the directory until the next commit, survivors that lack a part need every file. So do survivors that could not write the commit again.
The try above failed. Keeping the old folder beside the new would not help: a later job could not tell which of the two to trust, and the next commit would need room for three.
`known_bugs.259-damaged_file_after_a_restart` shows it.

**A last attempt to break it.** After three losses in a row, on full and roomy disks, the survivors and a new job had the right array each time.
