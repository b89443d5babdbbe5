# Bug 720: a handle that was refused wrote outside its batch

**Fixed.** Some threads used handles, while another called `add` on the container, or `progress()`. That is misuse, and should fail the phase.
Of 24 such jobs, 7 crashed instead.

A batch of commuting updates fills from both ends, and counts those at the back. A refusal emptied the batch but left that count, so the next update
was stored outside it. A refusal now clears both. Of 40 jobs since, 35 failed as `misuse` and 5 were exact. The path of an update is unchanged.

The test is `ThreadHandles.OneThatOverlapsAPlainCallFailsThePhaseAndMayGoOn`.
