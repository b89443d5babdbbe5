# Bug 911: a sample gets the commit of one that the script skipped (open)

**Found by** an independent check of the operator's tools, as what [bug 808](808-folders-shift-in-a-new-job.md) left.

**How it showed.** A script skipped samples whose output existed. After a kill in the second sample, the same command under
`--checkpoint-dir` gave that sample the first one's total, and exited with 0.

**Cause.** Subfolders go by the order of making. The script makes the same calls as one that runs the first sample again.

**Fix.** None was found, since Relay can't tell those two runs apart.

**Cost.** None so far.

**Test.** `known_bugs.911-skipped_sample_lends_its_commit`, expected to fail.
