# Bug 2822: a commit dropped the answers of another `Updates`' gather

**Found by** a model that tested the clients, after a lead from reading.

**How it showed.** One phase asked through a gather of a second `Updates`, and the next took the answers. After a kill it got none, and the job ended well with 0 for 1000.

**Cause.** A commit told only the gathers of its own `Updates`.

**Fix.** It tells all of the generation, and `take_answers()` throws. What was asked of another `Updates` before the restore, or before the call that runs the phases, is spared, since every attempt asks it again.

**Test.** `CalmOrNot.SoMustThoseOfAnotherUpdatesIfAPhaseHasAsked`. **Cost:** such a program must take its answers in the phase that asks.
