# Bug 2509: `Results` gave the inner array of a `DisjointSets`

**Found by** a model that tested as a new user.

**How it showed.** Sets that `local()` showed as `0 0 0 3 3 3` read as `0 1 2 0 1 2`, which passes for other sets.

**Cause.** A commit has each member's distance to its parent, and described that as any other array.

**Fix.** It records the operation `join`, and readers refuse that with advice. To resolve the parents would take every part at once, and a commit may have later joins than `local()` showed.
Older commits have `add`, and still restore. They are known by the mark in their label. With a name the label is hashed, so the reader tries the first million labels. No other container stores anything but what `local()` shows.

**Stays.** An old commit can't be told from an array if the program gave its sets a label of 2^32 or more, or one of 2^20 or more and also a name. Nothing else of them is recorded. One more commit by this release marks them.

**Test.** `tests/results/sets_test.py`. **Cost:** up to two million short hashes to open an array of `uint64` with a name and a large label.
