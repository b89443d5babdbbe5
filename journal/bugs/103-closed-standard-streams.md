# Bug 103: the number of a closed standard stream went to a socket or to shared memory

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**Cause.** A new descriptor gets the lowest free number, so whatever was printed could land in Relay's own.

**Fix.** `relay run` and `Job::join()` first open `/dev/null` on each closed stream, in the wrong direction,
so that to use it is still an error.

**Test.** `launcher.test_streams`, `ClosedStreams`.

**Cost.** None.

**Attempt to break it.** A job with all three streams closed exits with 0. Nothing was found.
