# Bug 422: Samples mixed after a join that failed at once

**Found by** a tester attacking the fix of [bug 300](300-loop-inside-a-step.md).

**How it showed.** In `for s in A B; do prog $s; done`, rank 1's `prog A` had used up its descriptors, or had a bad `RELAY_TIMEOUT_S`. Its join returned an error, and it exited.
Its `prog B` joined the others' `prog A`, and the job ended with `done`.

**Cause.** The wish to join was noted only after the options had been read and a poller made. A program that failed sooner took its note back, as a helper does.

**Fix.** It is noted first of all, in `Job::join()`, `relay_job_join()` and Python's `Job.join()`, since each reads options of its own.

**Cost.** After such a failure, a second try with other arguments needs a name, as it does after any other.

**Tests.** In `launcher.test_loops_in_a_step`, `test_so_it_is_after_a_join_that_failed_at_once` and `..._after_options_that_the_c_interface_refused`; and `python.test_loops`.

**Attempt to break it.** Three more ways to lose the note were found: bugs 461 and 464.
