# Bug 2627: with a new name, `--resume=any` starts afresh beside an unnamed commit

**Found by** a model that tested leads from the journal.

**How it shows.** A job that gains the name which `--resume=any` demands starts afresh in silence, beside its own unnamed commit.
It begins at phase 0, and exits with 0. The old files stay.

**Cause.** `--resume=any` demanded nothing of the directory.

**Fix.** It is refused if the name has no commit, and the directory has only commits without a name that nobody has taken. The error names the option `subfolder`. Once any name has a commit there, the user has moved on, and a new name starts afresh.

**Test.** `state.cases.EarlierJobs`, `test_any_does_not_pass_over_a_commit_that_only_lacks_the_name`. **Cost:** a trial without a name must be removed before the first named job.
