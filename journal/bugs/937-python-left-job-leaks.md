# Bug 937: a Python job that had been left kept its descriptors

**Fixed.** An independent check of the clients found it: 14 descriptors for each job of a script that joins many in turn.

The session held the job for good, so that the garbage collector never decides when a process leaves, and destroyed dropped objects only at that job's next call.
Now `leave()` lets go of the job, and the next `join()` destroys what the script has dropped since.

The test is `test_jobs_that_have_been_left_keep_no_descriptors` in `tests/python/interpreter_test.py`.
