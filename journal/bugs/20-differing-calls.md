# Bug 20: processes that differed hung, miscounted or swapped data

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** Half of the processes had no directory, another number of slices, or another container.

**Cause.** Each process chose its steps by itself.

**Fix.** Rank 0 compares the options and the kept containers in the first epoch of a restore. A resumable phase begins
with an epoch in which each process shows its container and slices to the next. A difference is `misuse`.

**Test.** `state.cases.DifferingCalls`.

**Cost.** One small epoch for each resumable phase. Processes that differ in `copies` or `may_start_afresh` are now
refused too.

**Attempt to break it.** The script and the eight differences of the test were run again, and the comparison was read.
It held.
