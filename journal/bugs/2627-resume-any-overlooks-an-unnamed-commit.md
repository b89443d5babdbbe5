# Bug 2627: with a new name, `--resume=any` starts afresh beside an unnamed commit

**Found by** a model that tested leads from the journal.

**How it shows.** A job that gains the name which `--resume=any` demands starts afresh in silence, beside its own unnamed commit.
It begins at phase 0, and exits with 0. The old files stay.

**Not mended.** The cause comes from reading, and no fix has been tried.
`require_demanded_phases` returns at once for a demand of 0. It should refuse a name without a commit while an unnamed one is unclaimed.

**Case.** `tests/known_bugs/state/resume_any_overlooks_an_unnamed_commit.sh`.
