# Bug 809: a job that had been overtaken took back a later folder

**Found by** an independent check of the operator's tools.

**How it showed.** A job was paused between two stages, and a new one took over its `--checkpoint-dir`. The old one woke, claimed the
second stage's folder, and the new one was aborted.

**Cause.** Each folder has its own claim, and a `Checkpoints` that holds nothing may take any.

**Fix.** Before it does, the job must still have the claim of the first folder that it took from the launcher.

**Test.** `launcher.test_checkpoint_folders`.
