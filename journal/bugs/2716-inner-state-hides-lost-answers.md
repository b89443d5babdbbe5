# Bug 2716: an inner `State` hid that a commit had dropped a gather's answers

**Found by** a model that tested the mend of bug 2822.

**How it showed.** A phase asked through a gather of a second `Updates`, and then ran a small `State` of its own. The next phase took the answers. After one kill the result was 0 for 1,000.

**Cause.** Each `State` marks the questions before its phases as ones that a retry asks again. The inner one did so inside the outer one's body.

**Fix.** No such mark is made while a `State` is in a body. An outer loop around `commit()` has no body, and is not covered.

**Test.** `python.test_repeats`, `test_an_inner_state_does_not_hide_that_a_commit_has_dropped_answers`. **Cost:** none.
