# Bug 124: commits were lost under a locale that groups digits

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** After `std::locale::global`, commits were `done` but were named `commit-1-3,223,031,680`. The next
job found none, and started from phase 0. Under `mpirun` the program did not start.

**Cause.** `concat`, and the streams that read tickets and invitations, had the program's global locale.

**Fix.** Every stream of the library that writes or parses a number or a word has the classic locale. The others read
only whole lines. The bindings have no streams, and Relay's own programs never set a locale.

**Test.** `state.cases.Restores`, and `Text.IsWrittenAndReadAlikeInAnyLocale`.

**Cost.** None. Folders that an older version named in that way are neither read nor removed.
