# Bug 816: a lack of descriptors in one control thread aborts the job

**Found by** an independent check of the fix of bug 804.

**How it showed.** One process of four had a low limit, and another was killed. All failed with "Too many open files".

**Cause.** `ControlPlane::report_trouble` raises `aborted`, and sends its agent no `Shortage`.

**Fix.** None was tried.

**Test.** `known_bugs.816-control_thread_lacks_descriptors`, expected to fail.
