# Bug 464: Samples mixed if a job of one ran between them

**Found by** a tester attacking the fix of [bug 300](300-loop-inside-a-step.md).

**How it showed.** In a loop of `prog $s; python3 post.py`, the script set `RELAY_LAUNCHER=none` after `import relay`, and joined a job of one.
Rank 1's `prog A` failed to join, and its `prog B` joined the others' `prog A`. By reading, a `Group` of one did the same.

**Cause.** Getting into any job removed all notes of the rank, though a job of one does not put it in step with the others.

**Fix.** A job of one removes only its own program's note.

**Cost.** None is known, but that the missed job now counts, as it does without the job of one.

**Test.** `launcher.test_loops_in_a_step`, `test_so_it_is_after_a_job_of_one_in_between`.

**Attempt to break it.** No loop with the same command on all ranks was newly refused, but for a second try with other arguments. A few jobs whose ranks have different commands now need a name. For what still mixed, see [bug 465](465-orphan-joins-a-later-sample.md).
A job of one also leaves the notes of its own killed helpers, so one more legal script needs a name. To remove all later notes was tried (8a6de2a) and undone: a driver's samples are its children too, and mixed again.
