# Bug 323: `relay status` gave wrong counts and named no cause, and versions looked alike

**Found by** a tester of the operator's tools.

- **Counts.** After three short epochs of 900 items it said that none had been pushed, for as long as the program then computed. An epoch under 1 ms ends without a sample, and nothing made up for that.
  Such an epoch now leaves its two counts in the logbook without a lock.
- **Cause of a wait.** With a paused launcher and a dead rank, it said "waiting for nobody". A rank that has gone is now named as `gone untold` if the job is stalled, no failure is told, and there is no other cause.
- **Versions.** Builds that refuse each other all printed `relay 0.1.0`. `--version` now names the protocol too, and the two errors that a mismatch gives say that it may be one.

**Tests.** In `insight.status`: `test_counts_all_items_of_short_epochs` and `test_names_one_whose_death_a_paused_launcher_has_not_told`. The tests of `--version` and of the two errors require the new words.

**Cost.** Two counts are read and stored as a short epoch ends. An `advance` that returns `working` does no more than before. `waiting_for` has a new reason, and `--version` a longer line.

**Attempt to break it.** The counts of `relay status` were exact. The changed tests of this bug and of bug 322 were judged as strict as before, and caught three planted faults.
