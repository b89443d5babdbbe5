# Bug 2625: the longest `commit_interval` commits after every slice

**Found by** a model that tested commits and resumable phases.

**How it shows.** A `commit_interval` of `milliseconds::max()` commits after every slice.
A phase of 100 slices a process committed 99 times.

**Cause.** The option overflowed when it was converted to nanoseconds.

**Fix.** It is bounded when the `Checkpoints` is made, as `notice_wait` is where it is read.

**Test.** `state.halves.SeesTheStart`, `test_the_longest_interval_commits_no_slice`. **Cost:** none.
