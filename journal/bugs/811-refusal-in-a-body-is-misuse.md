# Bug 811: a refusal of memory in `State::run` ended the job as misuse

**Found by** an independent check of the core.

**How it showed.** If the body had made a gather, a scratch container or a combiner, all got `misuse`, and the commit was gone.

**Cause.** The exception destroyed those in an open phase, before `run` could see what it was.

**A fix that was undone.** While an exception left a body, that misuse was put off in a thread-local note, so that `run` could report a refusal first.
An independent check then had a body catch the exception, and finish from another thread. The phase was `done` and committed with updates missing.
The fix's own test also saw such a job end well once, under ThreadSanitizer. A wrong answer is worse than a lost commit, so the fix went, and its tests with it.

**Left to try.** Keep the note in the ledger, where it bars every vote.

**Test.** `known_bugs.811-starved_body_is_misuse`, expected to fail.
