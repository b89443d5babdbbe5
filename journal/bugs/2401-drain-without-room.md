# Bug 2401: a drain goes ahead although nobody has room

**Found by** a model that tested leads from a reading of the code, and a model that tested the operator's tools.

**How it showed.** The heirs declined their shares, the hosts left all the same, and the job died. It took a first phase, a time between two calls of `run`, or a directory.

**Cause.** Room was judged only for a commit that counted as needed. One of no whole phase did not, nor one after any `run`, nor one on disk.

**Fix.** Room is judged for every hand-over, since heirs without it die in the restore. A commit of slices is needed, and any commit stays so until the outermost `run_with_recovery` has ended.

**Test.** `state.drains.NoRoom`.
