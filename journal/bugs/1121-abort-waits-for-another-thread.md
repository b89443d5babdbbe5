# Bug 1121: Python's abort() waited for another thread

**Fixed.** An independent check of the clients found it. A watchdog could not end a `finish()` that hung, because that call keeps the job's turn.

If the turn is taken, `abort()` now first raises the ledger's alarm, which any thread may do. That ends the wait, and the abort proper follows in its turn.
A regroup has no ledger yet, so an abort still waits for one.

A check of the fix found that it raised the alarm of the object's own generation, which may be over. It now takes the latest. An abort also comes before any epoch that was given up, which used to hide its message.

The test is `test_abort_ends_the_wait_of_another_thread` in `tests/python/troubles_test.py`.
