# Bug 1342: a host's pace is judged by the wrong threads (open in part)

**Found by** an independent check of the operator's tools, after the fix of bug 1100.

**How it shows.** One rank has a thread at the lowest priority, which the job never waits for, beside a busy process. Its host was said to set the pace, and `--drain-slow` removed it: 4 runs of 4.
And a starved host that does each epoch's work in a new thread is not named: 3 of 3.

**Cause.** `DeniedTime` took the longest wait for a core of any thread that lives at a look.

**Fix.** A thread of lower priority than the process's first is left out. `DeniedTime.LeavesOutAThreadThatTheProgramPutInTheBackground` fails without that.

**Cost.** A starved host whose real work runs in such threads is not named.

**What is left.** The kernel keeps no sum of the waits of threads that have ended. And a thread of the usual priority counts though nothing may wait for it. No fix for either was tried.
`known_bugs.1342-starved_short_threads` shows the first, and is expected to fail.
