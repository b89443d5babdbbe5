# Bug 2540: Relay used its own statics after they were destroyed

**Found by** a model that tested encryption and builds against their specifications.

**How it showed.** With a key, a global's destructor that ran an epoch got a sum of 4571903600833217290 for 200,000, and a `thread_local` handle crashed. Without one, `leave()` in a global's destructor crashed before its hand-over, and the commit was lost.

**Cause.** The send buffer of TLS was a `thread_local`, and the registry of late files a static. C++ destroys those before older globals. A search of every object file for `__cxa_atexit` found three more: the script's digest, the stand-in of later containers, and the list of exit witnesses.
A thread whose first call came from the destructor of a pthread key also stayed favoured after its end, since no thread-local's destructor runs after that.

**Fix.** They are never destroyed. The process has one spare send buffer, which a send borrows. A thread's end is noticed by a pthread key. Clang's builds of all libraries have `-Wexit-time-destructors`. See [the decision](../2531-nothing-is-destroyed-at-exit.md).

**Cost.** A plugin with Relay in it stays loaded once a thread has used a job.

**Test.** `encryption.late_calls`, and `ThreadGuard.ForgetsAThreadWhoseFirstCallCameFromAKeysDestructor`. All fail at 54538ec7.
