# Bug 867: a collective in a second thread ended the process

**Found by** an independent check of threads.

**How it showed.** A thread called a collective while another was in a call on the same job. It threw `MisuseError`, which nothing catches in a thread.

**Cause.** Each step of a collective went through the thread guard by itself, and a step that is refused can only throw.

**Fix.** A collective enters once, for its whole length. If that is refused it returns nothing, `failure()` says `misuse`, and the job fails at the other thread's next step.

**Test.** `Collectives.OneInASecondThreadFailsTheJobAndThrowsNothing`.
