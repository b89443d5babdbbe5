# Bug 2910: in a loop around `commit()`, an inner `State` hides that a gather's answers are lost

**Found by** a model that tested the mend of bug 2822.

**How it shows.** A phase asks through a gather of a second `Updates`, and then runs a small `State` of its own. The next phase takes the answers. After one kill the result is 0 for 1,000, and the job ends well. Without the inner `State`, `take_answers()` is refused.

**Cause.** Each `State` marks the questions before its phases as ones that a retry asks again. The inner one so marks those of the outer one's phase.

**Not mended.** [Bug 2716](2716-inner-state-hides-lost-answers.md)'s fix makes no mark while a `State` is in a body. A loop around `commit()` has no body. One fix is left to try: keep the mark for each `State`, and let a commit go by its own.

**Case.** `tests/known_bugs/state/inner_state_hides_lost_answers.sh`.
