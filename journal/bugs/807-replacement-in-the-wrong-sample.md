# Bug 807: a replacement worked on its first sample inside the others' second

**Found by** an independent check of the clients.

**How it showed.** A loop gave each sample its own `Checkpoints` and `run_with_recovery`. After one kill under `--restart`, every
later total was wrong, and the survivors exited with 0.

**Cause.** A newcomer's unused `Checkpoints` became whichever one the veterans were restoring.

**Fix.** It must have the same number, in the order of making, or the newcomer is dropped and told why.

**An attempt to break it** had the numbers differ only in a newcomer's second restore, which aborted the job. That one is now dropped too.

**Cost.** A newcomer that is rightly told to skip must now still make the `Checkpoints` that it skips. A program that makes one
anew in each attempt goes on without its newcomers, since the veterans' numbers run ahead.

**Test.** `launcher.test_catching_up`.
