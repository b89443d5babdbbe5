# Bug 927: the pause limit never named a Python process that hung in a slice

**Fixed.** An independent check of the clients found it. The job hung, and nothing was logged.

While the phase's thread waited for Python's next batch, it served the other processes, and each turn counted as a sign of life. Now it stops serving 1 s after the last batch.
From then on the process is paused, as one in a slice of C++ is at once: others may have to wait for its next `add`, and a pause limit applies.

The test is `test_the_pause_limit_names_a_process_that_hangs_in_a_slice` in `tests/python/troubles_test.py`.
