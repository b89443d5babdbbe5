# Bug 811: a refusal of memory in `State::run` ended the job as misuse

**Found by** an independent check of the core.

**How it showed.** If the body had made a gather, a scratch container or a combiner, all got `misuse`, and the commit was gone.

**Cause.** The exception destroyed those in an open phase, before `run` could see what it was.

**Fix.** While an exception leaves a body, that misuse is put off. `run` then reports a refusal first. After any other exception,
or if the body catches it and uses a conveyor, the misuse is raised as before.

**Cost.** A look at a thread-local pointer in each `advance`.

**Left.** Outside `State::run`, the program must still catch the refusal and call `abort_for_memory()`.

**Test.** `state.cases.Restores`.
