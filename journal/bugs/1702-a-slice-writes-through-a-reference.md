# Bug 1702: a loss doubles what a slice writes through an older reference (open)

**Found by** an independent check of [the refusals around a resumable phase](../1701-a-write-before-a-resumable-phase.md).

**How it shows.** A script takes `view = counts.local`, and writes to it in `make`. Its total was 2,688, and 3,288 after a kill, with exit code 0. A reference in C++ does the same.

**Cause.** Survivors keep their parts with the writes in them, and every slice is made again.

**Why it is open.** A call of `local()` in `make` is refused, but a write through a reference makes no call. Nor can a comparison find it, since updates arrive while `make` runs.
The manual forbids it. `known_bugs.1702-slice_writes_through_a_view` shows it.
