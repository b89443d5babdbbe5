# Bug 465: an orphan woke and joined a later sample's job, and a second join left no note

**Found by** two people attacking the fixes of bugs 420 and 460.

**How it showed.** In a loop inside one step, a wrapper gave up one rank's slow program for sample A. All ran B. The orphan then took its rank's seat in C, which ended `done` with mixed items.
And if a program's second join failed, the next sample joined the others' second job.

**Cause.** B's arrival had removed every note of A, and a program never asked whether it had been given up itself. A program's first arrival removed its only note.

**Fix.** An orphan whose note has gone without its own arrival is refused. A program that asks for another job makes its note anew.

**Tests.** `launcher.test_loops_in_a_step`: `test_an_orphan_that_wakes_after_its_ranks_next_job_is_refused`, and the one after it.

**Cost.** A program that detaches itself, and joins only after a later one of its rank has, needs `RELAY_JOB_NAME`.

**Not mended,** and part of [bug 300](../../tests/known_bugs/README.md), with no cases of their own: a program that is killed between two jobs of its own looks like one that has finished. One that falls back to a job of one
removes the note of the job that it missed. And bug 460 remains for a program in its shell's background. The last two were not tried.

**Attempt to break it.** Two legal orphans were refused: one that sets `RELAY_JOB_NAME` itself, and one whose shell had ended, and whose note another launch had swept away. Both are mended, with tests.
A detached program whose own fork or child has had a job first still needs a name.
