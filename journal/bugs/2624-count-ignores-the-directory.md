# Bug 2624: `relay-kmer count` ignores the launcher's directory in silence

**Found by** a model that tested Relay as a new user.

**How it shows.** `relay-kmer count` ignores the launcher's `--checkpoint-dir` and `--resume` in silence. Its commits are only in memory.
It exits with 0, and never makes the directory. The counts are right.

**Not mended.** The cause comes from reading, and no fix has been tried.
`apps/kmer/settings.cpp` clears the directory for `count`. It should refuse `--resume`, and say that nothing is written.

**Case.** `tests/known_bugs/kmer/count_ignores_the_directory.sh`.
