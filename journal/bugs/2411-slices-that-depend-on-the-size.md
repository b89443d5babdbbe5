# Bug 2411: slices that depend on the job's size give wrong totals

**Found by** a model that listed the open issues.

**How it showed.** After a loss, the slices that were left did not add up with the finished ones.

**Cause.** Nothing compared them.

**Fix.** Another number of slices, or a [witness](../2403-a-witness-slice.md) that differs, starts the phase again. A difference that spares the witness stays among the limits.

**Test.** `state.halves.Witness`.
