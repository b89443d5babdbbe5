# Bug 914: a Python container's operation can change at a restore (open)

**Found by** an independent check.

**How it showed.** A hash map was committed to a directory with `operation="add"`. A new job restored it with `"max"`, and took its sums for maxima.

**Cause.** The restore does not notice a Python container's operation. That was not traced further.

**Fix.** None was tried. Proposed: store the operation with the commit, and let older commits open without it.

**Cost.** None so far.

**Test.** `known_bugs.914-operation_changes_at_a_restore`, expected to fail.
