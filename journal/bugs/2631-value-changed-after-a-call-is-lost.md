# Bug 2631: a value that is changed after a call is lost in a loop over `phase()`

**Found by** a model that tested the mends of resumable phases.

**How it shows.** In a loop of `run_resumable(Phase{state.phase()})`, a change of the `State` after the call is lost if a new job resumes from that call's commit, or a host is drained at it. The answer is then wrong.
The job gave 160, where a calm run gives 112, with exit code 0.

**Not mended.** A job that resumes skips no call, so it never makes the change again, and the commit is older than the change. Survivors of a kill remember it, and refuse.

No record can mend it. A commit may take effect although its call fails, as at a drain, and then no process has ever run the code after that call. Only a refusal in a calm run could. But `for (p = 0; p < 3; ++p) { call(Phase{p}); step /= 2; }` is right, and makes the same calls with the same values. The two differ only in asking `phase()`, which a line in a log does too.

**Case.** `tests/known_bugs/state/value_changed_after_a_call_is_lost.sh`.
