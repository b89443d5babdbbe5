# Bug 93: after an exception, `Updates` reported a misuse that was none

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** After a handler had thrown out of `finish()`, `progress()` threw `MisuseError` for a conveyor that "had more to push".

**Cause.** `finish()` had closed the conveyors, and `progress()` opened them again. And an exception from anywhere in a turn but a handler left the state at "in a
handler", so that the next `finish()` was refused. That was found by reading, and the false misuse was the one way found to cause it.

**Fix.** Once a phase is given up, each conveyor stays open or closed as it was. Any exception from a turn gives the phase up, and restores the state.

**Test.** `cluster.Handlers.ProgressAfterAFinishThatThrewReportsOnlyThatFailure`.

**Cost.** None.

**Attempt to break it.** A handler that threw in a turn, and then `progress()` and `finish()`, gave the real failure and no misuse.
