# Bug 1366: a long name of a `Checkpoints` aborted its first restore

**Found by** reading.

**How it showed.** A name such as a long path was accepted, and the restore then aborted the job, since no folder can have that name.

**Fix.** The folder of such a name has its checksum instead.

**Test.** `python.test_state`.
