# Bug 32: an excluded rank 0 published a commit that a restore had ruled out

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Rank 0 stalled before its rename. The survivors restored phase 3, rank 0 woke, and a new job found
phase 4.

**Cause.** Its unfinished folder was still there.

**Fix.** After it has taken [the fence](02-stale-side.md), and before it chooses, a restore renames each unfinished
folder and removes it. Either that rename or the publisher's fails.

**Test.** `state.cases.Fence` holds a process just before that rename.

**Cost.** None beyond the fence's.

**Attempt to break it.** The first script no longer reaches the bug, since it holds up the claim's rename. One that
holds only the publishing rename shows the bug at 149963b, and not with the fix.
