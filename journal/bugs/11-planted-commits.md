# Bug 11: another user's commit was believed, and made-up numbers did harm

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A commit that another user had left in `/tmp` was restored. An unfinished folder with a serial near
2^64 made the serials wrap. A manifest with 0 ranks raised SIGFPE.

**Cause.** Neither owners nor numbers were checked.

**Fix.** The folders, and each file as it is opened, must be this user's, or belong to whoever gets this user's new
files there. They are made without write permission for others. Unfinished folders are removed and no longer count for
the serial, a finished one must be below 2^62, and a manifest's numbers must fit together and fit the files.

**Test.** `state.cases.Strangers`, and the units `CommitDirectory`.

**Cost.** To go on from a colleague's commit, copy it. The directory itself may be another user's, as a mounted volume
often is, and whoever can write to it can still remove commits.

**Attempt to break it.** Both scripts were run again, and the checks of owners, links, serials and extents were read. It
held.
