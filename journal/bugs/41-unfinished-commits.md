# Bug 41: unfinished commits filled the disk

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With room for two and a half commits, one job was killed in a commit, and every later one ran out of
room.

**Cause.** Only a commit that was done removed anything.

**Fix.** A restore [removes the unfinished folders](32-late-publish.md) before it chooses, and the older commits
once it has read the last.

**Test.** `state.cases.Fence`.

**Cost.** None.

**Attempt to break it.** The script was run again. After 300 killed or overtaken jobs, the directory held one commit and
the claim.
