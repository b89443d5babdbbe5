# Bug 9: a newcomer vouched that nothing was committed

**How it showed.** All processes were replaced in turn, and the first replacement failed before it made its `State`. The
job went on from phase 0.

**Cause.** Any process that had been in the generation before was taken for one that had seen the whole job.

**Fix.** Only a process that joined in generation 0 vouches for that. Asking for generation 0 of the *job* instead would
call the state gone after any loss before the first `State`.

**Test.** `state.cases.Restores` has both cases.

**Cost.** None.
