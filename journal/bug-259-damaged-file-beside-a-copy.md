# Bug 259: a damaged file lost a commit, though its part was still in memory

**How it showed.** A loss took one part of a commit along, and the file of another part was damaged. Every part still had a sound copy, in memory or
on disk, but the job was aborted.

**Cause.** A restore took all of a commit from memory, or all from the directory.

**Fix.** If the survivors hold the very commit that is the directory's newest, by its serial and its writer's claim, they read only the shards that
nobody holds. Like any restore from memory, it then writes the commit again, which replaces the damaged one. It also keeps what survivors
have salvaged of a resumable phase.

**Test.** `state.cases.Fence`. The simulator's runs with a directory take this path too.

**Cost.** Such a restore writes the commit, where it used to read all of it. The messages of a restore have two more fields.

**Left to try.** The manifest is still needed, for only it says where a shard lies in its file; every process could keep that too. And a job that has read a
directory and not yet committed holds the state cut up in another way than the files, so after too many losses it reads them all.
