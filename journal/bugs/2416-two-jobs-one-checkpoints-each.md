# Bug 2416: a process in two jobs can't give each an unnamed Checkpoints

**Found by** a model that tested the clients.

**How it showed.** The first restore was misuse: "the job has more than one".

**Cause.** The early look at those that are still unused is of the whole process.

**Fix.** A process in several jobs skips that look. A second one in the same job is still refused at its restore.

**Test.** `state.disk.Names`.
