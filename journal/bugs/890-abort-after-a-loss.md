# Bug 890: an abort just after a loss was dropped

**Found by** an independent review of the faults that the journal had left open.

**How it showed.** One rank was killed, and a second later another called `abort()`. The job regrouped, ended `done` and exited
with 0. So it did after `misuse`, an overflow and a handler's exception.

**Cause.** Only the first ruling of a generation counts, since all survivors must get the same. Nothing took a later abort
further. Bug 26 had mended this for one caller.

**Fix.** `Job::abort()` tells the agent with a message of its own. If the ruling's reason is one that programs go on from, the
abort goes into the news of the regroup, and so into the next roster. Every agent fails that generation with it as it begins. It
therefore outlives the process that aborted, and that process's whole host, once its agent has reported. A process that was named
lost is not heard. A combiner that is destroyed after the job has failed no longer aborts it, since that would now count.

**Not chosen.** To keep the abort in the process, and raise it again after its regroup. That loses the usual case, in which the
process ends after `abort()` or by the handler's exception.

**Cost.** The protocol. Survivors first get `lost`, and the abort after their regroup.

**Test.** `launcher.test_after_a_loss`.

**Attempt to break it.** An independent check aborted through a copy of the job from before the regroup, and that was dropped too.
`abort()` now goes to the process's latest generation.
It also raised an exception in a Python `make` just after a loss. The phase's thread had gone by then, so nobody aborted. `run_resumable` now does
that itself, unless the exception came while a `JobFailed` was handled. `python.test_resume` shows it.
