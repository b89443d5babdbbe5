# Bug 2571: a second stage with the same end never runs

**Found by** a model that tested the manual as a user.

**How it showed.** Two stages on one `State`, each with `rounds=1`. The second made none of its slices, and the job exited with 0. `run(1, ...)` after `run_resumable(1, ...)` did the same.

**Cause.** The number is an end, and the loop had no phase left below it. That looked just like a stage that a restore had made needless.

**Fix.** A `State` [remembers the ends of its calls](../2571-a-resumable-call-names-its-phase.md), and refuses one that can never run, or that would leave a gap.

**Tests.** `ChosenPhases.ACallThatCanNeverRunIsRefused` and `python.test_slice_call`. One line of `python.test_state` ran an empty loop after a resumable call. It now runs that loop after the program's own commits, which stays legal. `python.test_troubles` had two, which never had a turn, and now leaves them out.
