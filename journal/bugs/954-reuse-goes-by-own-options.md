# Bug 954: a job failed as `misuse` when one process changed `max_nap` or `packing`

Found by an independent check of thresholds, with a container that a loop makes anew.

**Cause.** Each process decides alone whether to take a spare conveyor, and compared all options for that. Those two may differ between processes, so one made a new conveyor while the others took a spare.

**Fix.** They are no part of a spare's kind. A spare takes both from the container that takes it up. It costs nothing.

**Test.** `Reuse.OneProcessMayChangeTheOptionsThatAreItsOwn`.
