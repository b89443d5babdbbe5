# Bug 808: under `--checkpoint-dir`, a job that went on gave one sample another's commit

**Found by** an independent check of the operator's tools.

**How it showed.** Each phase of an outer `State` made a `Checkpoints` for its sample. After a kill in the second sample, the same
command gave wrong totals, and exited with 0.

**Cause.** Subfolders go by the order of making. The new job skipped the committed phase, and so one `Checkpoints`.

**Fix.** Each such folder notes after how many phases of the program's other `Checkpoints` its own was made. A commit with another
note is refused, with the advice to name the directory.

**An attempt to break it** found two faults. Two `Checkpoints` that commit side by side were refused. A folder now notes that it has
outlived another's phase, and then opens if it is the last. And a retry made a phase's `Checkpoints` again, which shifted the folders
with no change in the note. Folders that are given out after such a retry are now refused to the next job.

**Not chosen.** To look for the folder with the right note would let this program go on. But one that makes a `Checkpoints` once, in
whichever phase comes first, would then start it afresh in silence.

**Left.** Folders of earlier releases have no note, and open as before. And a script that skips a sample because its output exists makes
the same calls, on the same files, as one that runs the first sample again. Those two runs can't be told apart. Nor is a job refused that skips a sample of several outer
phases, if the earlier one died before it began the next.

**Test.** `launcher.test_checkpoint_folders`.

**Later.** Names have replaced these notes, and mended what was left. See [entry 1030](../1030-a-name-for-each-store.md).
