# Bug 1036: the manual's recipes left out the folders of later stages

**Found by** an independent check of the committed state.

**How it showed.** After `rm -r DIR/commit-*`, a job on a new input took its second stage from the old run, and exited with 0. A backup beside a running job
lacked that stage. The same check had a sound directory refused by the notes of bug 808.

**Cause.** The recipes were older than the subfolders.

**Fix.** A name's subfolder is `commit-of-NAME`, so that pattern removes it too, and an old `checkpoints-2` is refused. The recipe for a backup names the subfolders.
The notes are gone: see [entry 1030](../1030-a-name-for-each-store.md).

**Test.** `launcher.test_checkpoint_folders`.
