# Bug 81: an interrupted open or fsync aborted the job

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** With `EINTR` from `fsync`, as a network file system may give, the restore failed.

**Cause.** Only `read` and `write` were tried again.

**Fix.** So are `open`, `fsync`, `rename`, `mkdir` and the listing of a folder in `os/file.cpp`.

**Test.** `state.cases.Fence` interrupts every other `fsync`.

**Cost.** None.

**Attempt to break it.** The test passed 8 times in a row, and the code was read. Nothing more was tried.
