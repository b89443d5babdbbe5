# Bug 935: scripts that waited for each other in add hung

**Fixed.** An independent check of the clients found it. The same mistake in C++ gives `misuse` after 8 s.

Python's `add`, `update`, `append`, `erase` and `ask` wait in a loop around `progress()`, so that signals get through. The deadlock watch took that for a loop of the program's, which might end at any time.
After 50 ms without room they now call `progress_while_blocked()`, unless the script has another thread or a signal handler.

The test is `test_scripts_that_wait_for_each_other_in_add_are_misuse` in `tests/python/counters_test.py`.
