# Bug 911: a sample got the commit of one that the script had skipped

**Found by** an independent check of the operator's tools, as what [bug 808](808-folders-shift-in-a-new-job.md) left.

**How it showed.** A script skipped samples whose output existed. After a kill in the second sample, the same command under
`--checkpoint-dir` gave that sample the first one's total, and exited with 0.

**Cause.** Subfolders went by the order of making. The script makes the same calls as one that runs the first sample again.

**Fix.** Subfolders go by name, and a second `Checkpoints` without one is refused. See [entry 1030](../1030-a-name-for-each-store.md).

**Cost.** Such programs need names.

**Test.** `launcher.test_checkpoint_folders`.
