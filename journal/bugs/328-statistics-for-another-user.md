# Bug 328: a rank of another user could have the launcher write a file

**Found by** someone attacking the fix of bug 140, by reading.

**How it showed.** Under a launcher that was root, ranks that had dropped to another user set `RELAY_STATS` to a path that was closed to them. The writer called `exit()`, and the launcher made the file.
It could also replace an empty file, or another job's statistics.

**Cause.** The launcher took the path from the enrolment, and wrote with its own rights.

**Fix.** It takes a path only from a process that the kernel says has its own effective user. That holds for adding a crash too.

**Test.** `launcher.test_endings.LostHolder`, `test_the_launcher_writes_nothing_for_another_user`. It needs root.

**Cost.** For such ranks the launcher neither writes a missing file nor corrects one, as under any other launcher (bugs 134 and 140). Even the path of its own `--stats` is not used, since they may have put a link there.
A rank of the same user is trusted, even in a container.

**Attempt to break it.** The check of the user was only read. For such ranks the launcher also does not say that the file is an earlier job's (bug 381).
