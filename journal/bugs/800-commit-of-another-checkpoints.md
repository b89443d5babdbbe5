# Bug 800: one `Checkpoints` got the commit of another

**Found by** an independent check of the committed state.

**How it showed.** A program counted two samples, each with its own `Checkpoints`. After a hand-over beside a waiting newcomer, the second
sample had the counts of the first, and every launcher exited with 0.

**Cause.** An inheritance went into whichever `Checkpoints` the newcomer restored first, and the plan merged commits by serial
whatever their lineage. By reading, equal serials would have mixed shards, a newcomer at rank 0 numbered a later store as the first,
and a `Checkpoints` of an earlier job could have the lineage of another.

**Fix.** A restore first agrees on its store, and only then takes up an inheritance. Two lineages are a misuse. Lineages are
random. See [entry 800](../800-which-store-is-it.md).

**Cost.** Two small epochs in each restore.

**Test.** `launcher.test_catching_up` and the unit tests `Identity`.
