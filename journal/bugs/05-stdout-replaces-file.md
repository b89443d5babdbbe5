# Bug 5: `--histo /dev/stdout >> FILE` replaced FILE

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** The run exited with 0, and what FILE held was gone.

**Cause.** The path was resolved through `/proc/self/fd/1` to the name of the open file, which was then renamed over.

**Fix.** `output/destination.cpp` follows links one at a time, and refuses one of procfs as it refuses a pipe.

**Test.** `kmer.errors.BadArguments`.

**Cost.** `--histo /dev/stdout > FILE`, which worked by accident, is refused too.

**Attempt to break it.** `/dev/stdout`, `/dev/stderr`, `/dev/fd/3` and `/proc/thread-self/fd/1`, appended to a log, were
all refused, and the log was kept.
