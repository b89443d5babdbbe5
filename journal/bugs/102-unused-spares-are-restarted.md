# Bug 102: under `--restart`, an unused spare was started again and again

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**Cause.** A spare that lets `NotAdmitted` escape dies of SIGABRT. The launcher replaced it for as long as a
member's process ran, or on several hosts always, and each replacement was refused too.

**Fix.** A spare or replacement that dies is not replaced when no member of the job is left.

**Test.** `launcher.test_endings`, `UnusedSpares`.

**Cost.** None.

**Attempt to break it.** Spares with `--restart` beside a hung rank, on one node and on two, ended as they should.
