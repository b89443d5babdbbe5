# Bug 2637: a replacement still adds its first phase to the others' later one

**Found by** a model that tested the last mends.

**How it shows.** A replacement starts at the top of `main`. It can add an earlier phase to the others' present one, if the program has phases without a `State` outside `run_with_recovery`, or in a loop around `regroup()`. The answer is then wrong.
One kill under `--restart` gave 90,300 for 120,000, with exit code 0.

**Not mended.** The cause comes from reading, and no fix has been tried.
`RecoveryFlags::is_beyond_newcomers` counts only calls of `run_with_recovery`. It should count the epochs that were done outside the present attempt.

**Case.** `tests/known_bugs/launcher/replacement_mixes_phases.sh`.
