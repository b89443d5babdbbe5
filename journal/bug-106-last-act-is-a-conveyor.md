# Bug 106: a slow rank is told of a loss if the job's last act is to make a conveyor (open)

**How it shows.** With 16 ranks on 3 hops, rank 0 makes its conveyor 2 s late and nobody begins an epoch.
Ranks that are not its neighbours leave, and it is told that they "left the job while others still needed it".

**Cause.** While it connects, a process awaits epoch 1 of the conveyor, so that it notices a rank that left
without making it. The agents say only which epochs the leavers had finished, so one that made the conveyor
looks the same.

**Why it is open.** No fix has been tried. A process can't tell the two apart by itself, and a timer would
mistake a pause. The leavers' number of conveyors has to travel in `Report` and `Leavers`, and a process that
is connecting should compare with that.

**Test.** `launcher.test_endings`, `SlowRank`, which is expected to fail.
