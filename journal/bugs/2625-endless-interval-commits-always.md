# Bug 2625: the longest `commit_interval` commits after every slice

**Found by** a model that tested commits and resumable phases.

**How it shows.** A `commit_interval` of `milliseconds::max()` commits after every slice.
A phase of 100 slices a process committed 99 times.

**Not mended.** The cause comes from reading, and no fix has been tried.
`Resumer::compare_notes` converts the option to nanoseconds, which overflows. It should bound it first.

**Case.** `tests/known_bugs/state/endless_interval_commits_always.sh`.
