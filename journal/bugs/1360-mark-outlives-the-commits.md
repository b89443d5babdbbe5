# Bug 1360: a directory was refused after all its commits had been removed

**Found by** reading the manual against the code.

**How it showed.** After a job with two `Checkpoints` without names, and `rm -r DIR/commit-*`, a program with only one was still refused for `checkpoints-2`.

**Cause.** That folder counted even where there was no commit to doubt.

**Fix.** It counts only beside a commit, and the job that claims an empty directory removes it. The mark of this release is `commit-in-doubt`, which the pattern matches.

**Test.** `python.test_folders`.
