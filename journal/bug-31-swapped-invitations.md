# Bug 31: swapped invitations mixed two jobs

**How it showed.** A user who could write to `RELAY_JOIN_DIR` swapped the names of two invitations that it could not
read. Each job's other ranks then joined the other job.

**Cause.** Only the file's name said which job it was for.

**Fix.** The file has that name inside too, and is not believed under any other. A folder is refused if it belongs to a
user other than this one or root, or if everybody may write to it and it is not sticky. One that a group may write to
is allowed, as many sites make every folder so: its members can keep a job from starting, but can't mix two.

**Test.** `InvitationFile.*`.

**Cost.** The file has a second line. Some folders that worked are refused, with advice.
