# Bug 811: a refusal of memory in `State::run` ended the job as misuse

**Found by** an independent check of the core.

**How it showed.** If the body had made a gather, a scratch container or a combiner, all got `misuse`, and the commit was gone.

**Cause.** The exception destroyed those in an open phase, before `run` could see what it was.

**A fix that was undone.** While an exception left a body, that misuse was put off in a thread-local note, so that `run` could report a refusal first.
An independent check then had a body catch the exception, and finish from another thread. The phase was `done` and committed with updates missing.
The fix's own test also saw such a job end well once, under ThreadSanitizer. A wrong answer is worse than a lost commit, so the fix went, and its tests with it.

**Fix.** Such misuse now halts the ledger at once, which bars every vote in every thread. Only the reason is withheld, until `run` has seen the
exception or the program asks for an outcome. So a mistake here could cost a message, but no answer. `run_with_recovery` does the same for a
refusal in the program's own open phase.

**Cost.** A body that catches the exception and then computes tells the others only at its next call.

**Test.** `state.cases.Restores`, also with the second thread.
