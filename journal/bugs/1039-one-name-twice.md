# Bug 1039: two `Checkpoints` of one name shared a folder

**Found by** an attempt to break the fix of bug 911.

**How it showed.** A script named each sample by its file's base name. The second of two alike skipped all phases, and printed the first one's total.

**Cause.** Only the empty name had to be unique.

**Fix.** A restore is misuse if another `Checkpoints` of that process has the same name and folder. One that was last used in an earlier generation does not count,
since Python may still hold that of a failed attempt.

**An attempt to break it** had a job refused for a leftover that had never been restored, and a twin overlooked after a loss in another sample.
Only one that has been restored counts now, and only one of the same `run_with_recovery` can be a leftover.

**Left.** One that was destroyed, or that a retry makes again, counts as the same store. [Entry 1030](../1030-a-name-for-each-store.md) has the rule as it is now.

**Cost.** None.

**Test.** `python.test_state`.
