# Bug 2637: a replacement adds its first phase to the others' later one, in a loop around `regroup()`

**Found by** a model that tested the last mends.

**How it shows.** A replacement starts at the top of `main`. A program without a `State` loops over samples, and calls `regroup()` itself. One kill under `--restart` gave 93,000 for 120,000, with exit code 0.

**Mended** for a phase that precedes `run_with_recovery`: the newcomer [compares its place](../2701-a-newcomers-place.md), and drops out. The test is `python.test_recovery`, `test_one_that_begins_with_earlier_work_adds_none_of_it`.

**Not mended** for the loop. A program whose every epoch is alike, or whose first tells newcomers what is next, makes the same calls and is right. To turn newcomers away after any epoch would take replacements from all that regroup by themselves.

A model that tested the mend found the same with an inner `run_with_recovery` for each sample, since only the outermost call has a place. That was not attempted.

**Case.** `tests/known_bugs/launcher/replacement_mixes_phases.sh`.
