# Bug 33: a slice that changed was noticed only sometimes

**How it showed.** By reading: only a slice that became shorter in the round that failed was noticed.

**Cause.** The receipts had only counts, and rounds that were done had none.

**Fix.** An owner keeps a digest of each slice's updates in their order, and a maker one of those that it skips. Each
side sums them, and the totals are compared before the commit. A digest in each receipt would have needed receipts for
all rounds. An argument that may have padding is left out, and only its key counts: equal ones can differ in their
bytes, as two empty `std::optional`s do, and a false alarm would end a sound job.

**Test.** `state.cases.ChangedSlices`. The simulator's planted gaps and repeats are now caught by this check before they
can give wrong contents, so `sim.state.catches_gap` and `catches_repeat` look for its message.

**Cost.** A multiplication for each word of each update of a resumable phase, and one more epoch after a loss.
`relay-bench --resume` on 4 processes of a loaded machine took 19.2 to 22.6 s of CPU time, against 19.0 to 20.7 s
before.
