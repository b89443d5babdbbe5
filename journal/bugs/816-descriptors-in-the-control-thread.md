# Bug 816: a lack of descriptors in one control thread aborted the job

**Found by** an independent check of the fix of bug 804.

**How it showed.** One process of four had a low limit, and another was killed. All failed with "Too many open files".
By reading, a handler, an operation or a collective that was refused a descriptor or a thread did the same.

**Cause.** Only the application's thread could report a `Shortage`, and three places each knew their own few kinds of exception.

**Fix.** `os::lack_behind` says which errors are a lack, the standard library's too. `ControlPlane::report_lack` reports it for either thread.
An abort is left only where the job would not go on after a kill, or most processes lack.

**Cost.** A `std::system_error` with `EAGAIN` from a handler is taken for a lack of threads.

**Test.** `ControlPlaneTest.ThatIsOnlyItsOwnLossIfTheJobWouldGoOn`, and `OtherLacks` in `launcher.test_shortage`.
