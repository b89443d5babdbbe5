# Bug 2641: a replacement that finds its own place is turned away

**Found by** a model that tested the last mends.

**How it shows.** A replacement is turned away if it skips a first `run_with_recovery`. The job goes on without it.
The answer is right, but the job shrinks with each loss. 54538ec7 admitted it.

**Not mended.** The cause comes from reading, and no fix has been tried.
`is_beyond_newcomers` takes every newcomer to begin with the first call. A program needs a way to say that it knows its place.

**Case.** `tests/known_bugs/launcher/replacement_that_knows_its_place.sh`.
