# Bug 2616: a file named `commit-of-*` stops `relay inspect` and `Results`

**Found by** a model that tested Relay as an operator.

**How it shows.** A plain file such as `commit-of-run7.tar` stops `relay inspect` and `Results` for its whole directory.
Both fail with "Not a directory".

**Cause.** `folders_with_commits` took every such name for a folder.

**Fix.** It skips what is no directory, such as a file or a link that leads nowhere.

**Test.** `test_a_file_that_is_named_like_a_folder_of_commits_hides_none` in `tests/results/results_test.py`. **Cost:** none.
