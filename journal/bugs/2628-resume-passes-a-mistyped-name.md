# Bug 2628: `--resume=N` lets a job with a mistyped name start afresh

**Found by** a model that tested leads from the journal.

**How it shows.** `--resume=N` counts the phases of every name in the directory, so a job with a mistyped name starts afresh in silence.
It begins at phase 0, and exits with 0. The old files stay.

**Not mended.** The cause comes from reading, and no fix has been tried.
`require_demanded_phases` adds up every `commit-of-*` folder. It should count only the names of this job's `Checkpoints`.

**Case.** `tests/known_bugs/state/resume_passes_a_mistyped_name.sh`.
