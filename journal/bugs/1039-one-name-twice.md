# Bug 1039: two `Checkpoints` of one name shared a folder

**Found by** an attempt to break the fix of bug 911.

**How it showed.** A script named each sample by its file's base name. The second of two alike skipped all phases, and printed the first one's total.

**Cause.** Only the empty name had to be unique.

**Fix.** A restore is misuse if another `Checkpoints` of that process has the same name and folder. One that was last used in an earlier generation does not count,
since Python may still hold that of a failed attempt.

**Left.** One that was destroyed is, by its name, the same store: see bug 1030.

**Cost.** None.

**Test.** `python.test_state`.
