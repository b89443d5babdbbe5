# Bug 9: a newcomer vouched that nothing was committed

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** All processes were replaced in turn, and the first replacement failed before it made its `State`. The
job went on from phase 0.

**Cause.** Any process that had been in the generation before was taken for one that had seen the whole job.

**Fix.** Only a process that joined in generation 0 vouches for that. Asking for generation 0 of the *job* instead would
call the state gone after any loss before the first `State`.

**Test.** `state.cases.Restores` has both cases.

**Cost.** Without a directory, a job whose first processes have all been replaced before any of them restored is told
that the state is gone, though there never was any. It used to finish. `may_start_afresh` lets it.

**Attempt to break it.** The script was run again. That cost was found, and stays: the newcomers hold the same in that
job as in this bug's, which is nothing. The message and the documents now say so.
