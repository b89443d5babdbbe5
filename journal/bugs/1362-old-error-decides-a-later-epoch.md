# Bug 1362: an error that a script had got over decided a later epoch

**Found by** reading the fix of [bug 915](915-caught-memory-error-ends-the-job.md).

**How it showed.** A `ValueError` left a helper's `run_with_recovery`, and was caught. Later the script caught a `MemoryError` within an epoch. All got `misuse`, and the commits were gone.
The other way round, after a caught `MemoryError` a later mistake made the process leave in silence, and the others were told `lost`.

**Cause.** `Abandonment` kept both notes for good.

**Fix.** They end when the script begins another epoch or phase.

**Test.** `python.test_troubles`.
