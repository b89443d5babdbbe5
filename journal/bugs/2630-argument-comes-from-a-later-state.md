# Bug 2630: a retry computes a call's arguments from what the call has changed

**Found by** a model that tested the mends of resumable phases.

**How it shows.** An argument of `run_resumable(Until{...})` that is computed from containers which that call changes can differ after a loss in its second or a later round. The answer is then wrong.
One kill gave 1210, where a calm run gives 210, with exit code 0.

**Not mended.** The start is kept for a phase, and not for a call, so the retry sees the first round's commit. Nothing below was built.

| Option | Why not |
|---|---|
| Compare the arguments, or take the recorded ones | A total and the job's size are both a number that differs after a loss. One must be replaced and the other kept: see [2700](../2700-what-a-retry-repeats.md) |
| Refuse a read of the containers before such a call | A line in a log reads them too |
| Keep the start of the whole call | It would mend it. But a restore would then give other contents than `phase()` names, which is the fault that [2402](../2402-the-start-of-a-phase-is-kept.md) ended, and every call of several rounds would hold a second copy |

**Case.** `tests/known_bugs/state/argument_comes_from_a_later_state.sh`.
