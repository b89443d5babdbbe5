# Bug 2631: a value that is changed after a call is lost in a loop over `phase()`

**Found by** a model that tested the mends of resumable phases.

**How it shows.** In a loop of `run_resumable(Phase{state.phase()})`, a value of the `State` that is changed after the call loses that change when a new job resumes. The answer is then wrong.
The job gave 160, where a calm run gives 112, with exit code 0.

**Not mended,** for lack of time. The cause comes from reading, and the fix has not been tried.
A job that resumes skips no call, so it never makes the change again, and the commit is older than the change. Survivors remember that they came with other values, but a new job can't. A calm run could refuse the change.

**Case.** `tests/known_bugs/state/value_changed_after_a_call_is_lost.sh`.
