# Bug 3: commits to node-local directories were done, and could not be restored

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Two hosts saw different folders under one name. Every commit was `done`, and no job could read one.

**Cause.** Rank 0 published without looking for the others' files.

**Fix.** In a restore, every process looks for the new claim of [the fence](02-stale-side.md), and the job fails
with `misuse` if one does not find it. Each looks again before it writes, and rank 0 checks the size of every file
before it publishes.

**Test.** `state.cases.Fence`, and `CommitDirectory.ACommitThatLacksTheFileOfARankIsNotPublished`.

**Cost.** Rank 0 opens one file for each rank at a commit. A job none of whose processes sees the old directory still
starts from phase 0, as it can't be told from a new one.

**Attempt to break it.** The script was run again, and the check was read with copies of one directory and with
replacements in mind. It held.
