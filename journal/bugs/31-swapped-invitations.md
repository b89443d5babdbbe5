# Bug 31: swapped invitations mixed two jobs

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A user who could write to `RELAY_JOIN_DIR` swapped the names of two invitations that it could not
read. Each job's other ranks then joined the other job.

**Cause.** Only the file's name said which job it was for.

**Fix.** The file has that name inside too, and is not believed under any other. Whoever may write to the folder
can keep a job from starting, but can't mix two.

**Test.** `InvitationFile.*`.

**Cost.** The file has a second line.

**Attempt to break it.** No way to mix two jobs was found. But the fix at first also refused a folder that belonged to a
user other than this one or root, and so a colleague's project folder, and root's own as a rootless container sees it. That
check is gone. It kept no jobs apart, and a stranger who made the folder first kept the job from starting with it too.
