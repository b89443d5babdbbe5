# Bug 1120: a script that gave up an epoch held the others in it

**Fixed.** A comparison of the manual's limits with the promises listed it. The others waited until the script's next call, so one that then waited for them by other means hung the job.

Nothing final may happen before that call, since the script may yet end or abort. Now a thread fails the generation with `regrouping` after 5 s, and the next call still decides.
An abort after that time would cost the commits of a job whose script is only slow to end. Leaving would swallow a later `abort()`.

A regroup still waits for that script, as for any paused process, but the log now says why.

The test is `test_the_others_do_not_wait_in_an_epoch_that_was_given_up` in `tests/python/troubles_test.py`.
