# Bug 2601: a phase of millions of slices crawls once one process lags

**Found by** a model that tested commits and resumable phases.

**How it shows.** A resumable phase of millions of slices takes quadratic time once a slow process's slices are dealt again.
Work that takes 8 s in 4,000 slices had not ended after 75 s in 4 million.

**Cause.** A process that is N slices behind leaves N ranges of finished slices, and each slice was found by a walk from the first. Rank 0 also took a step for each process and each round of the lag when it drew up those ranges.

**Fix.** `SlicesLeft` keeps its place among the ranges. Rank 0 works out a round's ranges only where some process has stopped.

**Test.** `HalfDone.AProcessThatIsFarBehindInALargeJobLeavesItsSlicesInOrder`, which would take 10^12 steps in either way. **Cost:** none.
