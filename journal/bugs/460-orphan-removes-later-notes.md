# Bug 460: Samples mixed after an orphan had joined late

**Found by** a tester attacking the fix of [bug 420](420-killed-program-still-dying.md).

**How it showed.** A loop over A, B and C gave up each program's wrapper after 2 s. Rank 1's A joined the others' A as an orphan, when its B had already begun.
B was then killed or given up too. Its C joined the others' B, and the job ended with `done`.

**Cause.** A program that got into a job removed all notes of its rank, also those of programs that began after it.

**Fix.** An orphan keeps the notes that are later than its own, by the times of their files. Any other program removes all, as before, since later ones are its helpers.

**Cost.** If an orphan's own helper is killed, and has exactly the command that another rank runs in the next job, that job is refused. A name mends that.
By reading, a note still goes if it was made within one tick of the file system's clock, or after the clock was put back.

**Tests.** In `launcher.test_loops_in_a_step`, `test_so_it_is_after_an_orphan_has_joined_late`, with `test_a_program_may_outlive_a_helper_that_began_after_it` for the legal use.

**Attempt to break it.** No loop with the same command on all ranks was newly refused, but for a second try with other arguments. A few jobs whose ranks have different commands now need a name. For what still mixed, see [bug 465](465-orphan-joins-a-later-sample.md).
