# Bug 106: a slow rank was told of a loss if the job's last act was to make a conveyor

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** With 16 ranks on 3 hops, rank 0 makes its conveyor 2 s late and nobody begins an epoch.
Ranks that are not its neighbours leave, and it was told that they "left the job while others still needed it".

**Cause.** While it connected, a process awaited epoch 1 of the conveyor, so that it would notice a rank that left
without making it. The agents said only which epochs the leavers had finished, so one that had made the conveyor
looked the same.

**Fix.** The ledger records each conveyor whose links are all there, and the agents pass on which ones all the leavers had made.
A process that is connecting raises the alarm only for a conveyor that is not among those.

**Tests.** `launcher.test_endings`, `SlowRank`; `LedgerTest.ALeaverDoomsOnlyAConveyorThatItHadNotMade`.

**Cost.** A ledger's row, `Report` and `Leavers` each have a field more. If a leaver's answer to a call is lost as it goes, the caller
now learns of that after the timeout, as of any link that can't be made, and no longer at once.

**Attempt to break it.** Not broken. 15 jobs of 8 to 18 ranks, on 1 to 3 hops and 1 to 8 nodes, with random delays and one or two conveyors, had no false loss and no hang.
An epoch that the leavers did not run, or on a conveyor that they did not make, still fails.
