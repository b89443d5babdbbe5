# Bug 461: Samples mixed after a join that failed in a fork

**Found by** a tester attacking the fix of [bug 422](422-early-failure-to-join.md).

**How it showed.** In `for s in A B; do python3 s.py $s; done`, the script worked in a `multiprocessing.Process`. Rank 1's worker for A got an error from its join,
and its B joined the others' A. So it did if the process held two copies of the library, such as Python's module and `librelay.so`.

**Cause.** The wish to join was kept only in memory. The parent, or the other copy, took the note back as it exited, as a helper does.

**Fix.** The wish is also marked in the mode of the note's file, and a marked note is not taken back.

**Cost.** After such a failure, a second try with other arguments needs a name, as after any other. A join under a shell makes two more system calls. No message has changed.

**What is left** is in bug 300's row: a fork that is killed before it asks looks like a helper. By reading, the note also goes if the parent exits before the fork asks,
or if a second copy of the library is loaded only after the join has failed.

**Tests.** In `launcher.test_loops_in_a_step`, `test_so_it_is_after_a_join_that_failed_in_a_fork`, with `test_a_fork_may_join_and_may_be_run_again` for the legal use;
and `python.test_loops` for the second copy.

**Attempt to break it.** No loop with the same command on all ranks was newly refused, but for a second try with other arguments. A few jobs whose ranks have different commands now need a name. For what still mixed, see [bug 465](465-orphan-joins-a-later-sample.md).
