# Bug 259: a damaged file lost a commit, though its part was still in memory

**How it showed.** A loss took one part of a commit along, and the file of another part was damaged. Every part still had a sound copy, in memory or
on disk, but the job was aborted.

**Cause.** A restore took all of a commit from memory, or all from the directory.

**Fix.** If the survivors hold the very commit that is the directory's newest, by its serial and its writer's claim, they read only the shards that
nobody holds. Like any restore from memory, it then writes the commit again, which replaces the damaged one. It also keeps what survivors
have salvaged of a resumable phase.

The manifest alone says where a shard lies, and no process holds it, so it is written twice, and either will do. A job that has read a directory
and not yet committed holds other shards than the files. So a restore from the directory writes the commit again too. If that fails,
as on a full disk, the old files stay and the job goes on, since a job that only reads must not need room. Until its first commit it then depends on all of them.

**Test.** `state.cases.Fence`, `state.directory.BadFiles` and `FullDisk`. The simulator's runs with a directory take this path too.

**Cost.** Such a restore writes the commit, where it used to read all of it. The messages of a restore have more fields. Rank 0 writes and syncs one more
file in each commit, `manifest-copy`. Folders without it are read as before. A job that goes on from a directory writes its state once more, at its
start, and the commit's folder gets a new name. In a read-only directory nothing is written, as before.

**Attempt to break it.** 84 random jobs with 2 to 6 kills all ended with the right contents. A damaged manifest still lost the commit, and so did a damaged
file in a job that had only read the directory. Both are mended. A first try at the second failed a job that only read from a full disk, which is why that write may fail.
