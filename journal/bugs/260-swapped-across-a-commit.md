# Bug 260: like containers got each other's contents in a restore, even with labels

**Found by** an outside check against the promises, at commit 65b7d43.

**How it showed.** A program made two like arrays in the other order than the job, or the attempt, that had committed them. Each was restored with the
other's contents. Labels, which keep [processes from doing that to each other](34-like-containers.md), made no difference.

**Cause.** A commit did not record the labels.

**Fix.** It does, in memory and in the manifest. A restore fails as `misuse` if a container has a label that another had in the commit and has no more. Any other difference is
allowed, so that labels can be added to a program that has a checkpoint.

**Test.** `state.cases.Strangers`.

**Cost.** A manifest has 8 more bytes for each container, at its end. Older manifests are read as before. A program can't renumber its
labels from 1, 2 to 2, 3 and keep its checkpoint, for that is also what a swap and one new label look like.

Without labels, this is bug 34: the two programs make the same calls.

**Attempt to break it.** A plain swap was refused, but not one together with a label that was added or changed elsewhere, since the check
wanted the same labels in another order. It now looks at each label (`state.cases.Strangers`).

**A further attempt to break it.** Swaps were refused. But so was a label that stayed and was given to a second container too; it is now taken. And a job that only read replaced
the recorded labels with its own, by the write that [bug 259](259-damaged-file-beside-a-copy.md) has undone (both in `state.cases.Strangers`). A commit that survivors write after a loss
has their own labels, as any commit has.
