# Bug 49: a Python daemon thread inside Relay aborted a job that had succeeded

**Found by** the review of commit 149963b that made the first list of bugs.

**How it showed.** A script with a daemon thread that watched `job.failure` died of SIGABRT after its last line.

**Cause.** Once the interpreter is ending, it ends a thread that wants the GIL with `pthread_exit`. That unwinds the stack, and the
GIL was taken in a destructor.

**Fix.** Such a thread sleeps until the process ends, as it does by itself from Python 3.14 on. That holds wherever the module takes the GIL: after a call,
to look at signals, and while it makes an exception. The thread holds no lock of the job's then.

**Test.** `python.test_interpreter`: `test_a_daemon_thread_inside_a_call_does_not_spoil_the_exit`.

**Cost.** None.

**Attempt to break it.** In 24 jobs with a daemon thread in a stream, `finish`, constructors or small calls, none aborted or hung. One ended as a failed job,
since a process left in the middle of a phase.
