# Bug 2641: a replacement that finds its own place is turned away

**Found by** a model that tested the last mends.

**How it shows.** A replacement is turned away if it skips a first `run_with_recovery`, or skips through plain calls of a `State` that the survivors' retry leaves out. The job goes on without it.
The answer is right, but the job shrinks with each loss. 54538ec7 admitted both.

**Not mended.** The cause comes from reading, and no fix has been tried.
`is_beyond_newcomers` has no way to opt out, and a skipped plain call now makes an epoch for its undo. That epoch should come at the first call that is not skipped.

**Case.** `tests/known_bugs/launcher/replacement_that_knows_its_place.sh`.
