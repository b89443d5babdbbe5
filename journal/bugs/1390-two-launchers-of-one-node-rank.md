# Bug 1390: a second launcher of one node rank was told that it would only wait

**Found by** following a lead of an independent check: two launchers with one node rank can both be admitted.

**How it showed.** With `--join`, a launcher said that it would be admitted "once no other launcher has" its node rank. But it got the seat of one process that had died under the other launcher.
Of two that joined with `-n 1` and `-n 2`, each got one seat.

**Cause.** Seats go by launch rank, not by launcher. `Roster::after` never gives one launch rank twice, and the table was right in both runs, and in one with two equal launchers.
Unlike [bug 1203](1203-later-twin-takes-the-rank.md), no other job's input comes in unasked: `--join` says that the launcher belongs to this job, as a replacement does.

**Fix.** The message now says what happens. To keep the second launcher out was not built. It needs the node rank in every roster, and would leave a seat empty that a process is waiting for.

**Test.** `test_two_launchers_of_one_node_rank_share_its_ranks_and_add_none` in `launcher.test_joining`.
