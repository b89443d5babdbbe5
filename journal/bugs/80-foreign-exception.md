# Bug 80: an exception from a slice that was no std::exception did not abort the job

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** `throw 42` in `make` left `run_resumable` as an exception, with the `State` not marked as failed.

**Cause.** Only `std::exception` was caught.

**Fix.** Any exception aborts the job. The unwinding of a cancelled thread passes.

**Test.** `state.cases.ChangedSlices`.

**Cost.** None.

**Attempt to break it.** The test passed 8 times in a row, and the code was read. Nothing more was tried.
