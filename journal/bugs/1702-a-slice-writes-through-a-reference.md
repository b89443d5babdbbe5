# Bug 1702: a loss doubles what a slice writes through an older reference

**Found by** an independent check of [the refusals around a resumable phase](../1701-a-write-before-a-resumable-phase.md).

**How it shows.** A script takes `view = counts.local`, and writes to it in `make`. Its total was 2,688, and 3,288 after a kill, with exit code 0. A reference in C++ does the same.

**Cause.** Survivors keep their parts with the writes in them, and every slice is made again.

**Fix.** No refusal could find such a write, since it makes no call and updates arrive while `make` runs. But a phase now [commits its finished slices](../1870-a-long-phase-commits-its-slices.md),
and after a loss all go back to one commit together. The write is then either in that commit, with its slice, or made again.

**Tests.** `Resuming.AWriteThroughAReferenceCountsOnce`, and `test_a_write_through_a_view_counts_once` in `tests/python/resume_test.py`.
