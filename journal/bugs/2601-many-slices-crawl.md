# Bug 2601: a phase of millions of slices crawls once one process lags

**Found by** a model that tested commits and resumable phases.

**How it shows.** A resumable phase of millions of slices takes quadratic time once a slow process's slices are dealt again.
Work that takes 8 s in 4,000 slices had not ended after 75 s in 4 million.

**Not mended.** The cause comes from reading, and no fix has been tried.
A process that is N slices behind leaves N ranges in `HalfDone::finished`, and `slice_left_at` walks them from the start for every slice. `make_slices` and `make_again` should keep a cursor.

**Case.** `tests/known_bugs/state/many_slices_crawl.sh`.
