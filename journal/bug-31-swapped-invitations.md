# Bug 31: swapped invitations mixed two jobs

**How it showed.** A user who could write to `RELAY_JOIN_DIR` swapped the names of two invitations that it could not
read. Each job's other ranks then joined the other job.

**Cause.** Only the file's name said which job it was for.

**Fix.** The file has that name inside too, and is not believed under any other. A folder is refused if it belongs to a
user other than this one or root. One that its owner has opened to others is allowed, as `site.slurm` requires: they
can keep a job from starting, but can't mix two.

**Test.** `InvitationFile.*`.

**Cost.** The file has a second line. Another user's folder is refused, with advice.
