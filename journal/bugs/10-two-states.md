# Bug 10: the older of two States committed in vain

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** With two live `State`s on one `Checkpoints`, the older one's commit was `done` and no restore found
it. It also read a commit that had been freed.

**Cause.** Each `State` counts serials by itself, and frees all that is older than its last commit.

**Fix.** The `Checkpoints` counts restores, and a `State` whose restore is not the last fails the job with `misuse`.

**Test.** `state.cases.Restores`.

**Cost.** None.

**Attempt to break it.** The script was run again, and the cases of two `Checkpoints` on one directory and on one
`Updates` were read. It held.
