# Bug 1122: an unused Python spare printed a traceback

**Fixed.** An independent check of the clients found it. `join()` raises `NotAdmitted` in a spare when the job ends, so a sound job looked as if it had crashed.
If the script does not catch that, it is now printed as one line.

The test is `test_an_unused_spare_ends_without_a_traceback` in `tests/python/troubles_test.py`.
