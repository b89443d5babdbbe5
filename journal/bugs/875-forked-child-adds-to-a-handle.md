# Bug 875: a forked child's updates through a thread handle were dropped in silence

**Found by** an independent check of the refusal of forked children.

**How it showed.** If the handle held an update at the fork, it took up to 32 KiB more in the child, with no error.

**Cause.** A handle looked for a fork only when it began a batch or flushed one.

**Fix.** It looks in every update, which costs three loads.

**Test.** `ThreadHandles.OneThatHoldsUpdatesRefusesAForkedChilds`.
