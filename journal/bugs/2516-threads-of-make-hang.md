# Bug 2516: in Python, a call from a thread that `make` waited for hung the job

**Found by** a model that tested the clients.

**How it showed.** `make` gave its work to a pool, whose threads called `counts.add()`. Every rank hung in silence. So did `owners()` or `job.failure`.
And a signal handler that read `state.phase` was taken for `make`, and its error ended the process.

**Cause.** The phase keeps the session's turn. Only the thread of `make` was refused, and any other waited for the phase, which waited for it.

**Fix.** Nothing shows whether `make` waits for a thread, so none may wait for the phase. Calls that only look, and `abort()`, borrow the turn while the phase waits for Python. All others are refused. That holds for every thread alike.

**Test.** `tests/python/slice_threads_test.py`. **Cost:** an unrelated thread that sent or waited during `run_resumable` used to be delayed, and now gets `MisuseError`.
