# Bug 2447: a replacement added its first phase to the others' second

**Found by** a model that tested the record of a job's answers.

**How it showed.** A program without a `State` called `run_with_recovery` for each of three samples. One process was killed in the second, under `--restart`. Two totals were wrong, and `relay run` exited with 0.

**Cause.** A newcomer starts at the top of `main`, and conveyors pair up by their order in the generation. Only a restore checked its place: this is [bug 807](807-replacement-in-the-wrong-sample.md) without a `Checkpoints`.

**Fix.** A regroup admits nobody while a survivor is in a later outermost call than its first, unless that call has restored a `Checkpoints`. Then the newcomer's restore checks it, or its calls differ. Those that wait are told why.

| Option | Why not |
|---|---|
| Admit it, and drop it at its first call | That costs a second regroup, and a spare that a later call with a `State` could use |
| Have it skip so many calls | What those would have computed is missing in its memory |
| Exempt every job that has a `Checkpoints` | It may have calls without one too |
| Exempt a job whose first call restores | Tried. A tester showed that the phase with which a restore begins pairs with a later call's |

**Tests.** `launcher.test_replacements_place`.

**Cost.** A program without a `State` that told its newcomers their place over several calls now goes on without them. It must run its phases in one call. A program that calls `regroup()` itself is not checked.
