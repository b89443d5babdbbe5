# Bug 2616: a file named `commit-of-*` stops `relay inspect` and `Results`

**Found by** a model that tested Relay as an operator.

**How it shows.** A plain file such as `commit-of-run7.tar` stops `relay inspect` and `Results` for its whole directory.
Both fail with "Not a directory".

**Not mended.** The cause comes from reading, and no fix has been tried.
`folders_with_commits` takes every such name for a folder. It should skip what is none.

**Case.** `tests/known_bugs/state/archive_hides_commits.sh`.
