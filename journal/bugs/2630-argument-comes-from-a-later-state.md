# Bug 2630: a retry computes a call's arguments from what the call has changed

**Found by** a model that tested the mends of resumable phases.

**How it shows.** An argument of `run_resumable(Until{...})` that is computed from containers which that call changes can differ after a loss in its second or a later round. The answer is then wrong.
One kill gave 1210, where a calm run gives 210, with exit code 0.

**Not mended.** The cause comes from reading, and no fix has been tried.
The start is kept for a phase, and not for a call, so the retry sees the first round's commit. To compare the arguments [would refuse right programs](../2402-the-start-of-a-phase-is-kept.md), which pass ranks and sizes. Keeping the start of the whole call would mend it, at the cost of a second copy.

**Case.** `tests/known_bugs/state/argument_comes_from_a_later_state.sh`.
