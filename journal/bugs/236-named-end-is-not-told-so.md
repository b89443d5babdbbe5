# Bug 236: the end that is named was told that the other was lost

**Found by** someone attacking the fix of bug 72.

**How it showed.** No packet of over 1,400 bytes passes between two hosts. At the second failure host 0 was told `lost`, rank 1. In 4 to 7 of 8 runs host 1 was told `lost`, rank 0, in place of `excluded`
and the same list. Its regroup was refused, so the job did not split.

**Cause.** Each agent complains of the other, and a complaint is never taken back. So host 1 took itself for the smaller side of a cut, and gave a ruling of its own once the reports had settled.
Host 0 decided at that same moment, and its decision came a millisecond sooner or later.

**Fixed.** An agent without a quorum waits 1 s for a decision, if those that it has complained of still answer it, and the others in reach are a quorum without it. That holds after a cut that has healed too, which mends seed 631013049 of
[bug 211](211-rare-wrong-names-and-refusals.md). If none comes, and its processes had deaf or dead links, it works out the ruling as the other side will. If that side is a quorum that names it, its processes get that ruling.

**Tries that fell short.** At first it waited 1.5 s, and counted its own vote. Two sides that both had no quorum then waited for each other, and their news was up to 0.2 s late (`sim.minorities_do_not_wait_*`). With the wait alone, the old answer came in 1 run of 3 in which host 0's launcher was stopped just after it had reported.

**Tests.** `Membership.TheEndOfADeafLinkThatHasNoQuorumGivesTheOtherTimeToDecide` and the two after it, and `sim.minority_hears_the_decision`. The cluster's tests of lost large packets now want `excluded` at the named end.
On real sockets it was told so in 12 runs of 12, and in 9 of 9 with that stop, both with the longer wait. The simulator has dead links between processes, but no deaf ones.
The wait, the other side's ruling, the check that it is a quorum and the check that it still answers were each taken out in turn. Each time the unit test of that part failed, and without the wait so did the simulator's.

**Cost.** Up to 1 s more before such an agent's processes are told, if the others are paused or have no quorum either. With `allow_minority`, a side whose cut heals just as it times out is more often excluded, where it went on by itself.

**Attempt to break it.** About 215 runs on real sockets, against the fixes of bugs 236, 280, 281, 330 and 331, gave no job with two sides, no differing lists and no hung launcher. The changes to tests and to the simulator's TCP were approved.
Of those runs, 114 had dead or deaf links, and they found a new bug. If the other side lost power in the 0.25 s between its reports and its decision, the only survivor was told `excluded`, and could not go on with `allow_minority`: 7 of 7 runs.
It had taken "not yet timed out" for "alive". Now it writes to that side halfway through its wait, and takes that side's ruling only if all of their kernels have answered since. A paused agent's does.
The survivor then regrouped in 7 of 7 runs, and was still told `excluded` in 8 of 8 where the others were only paused. The test is `Membership.ButNotIfTheyHaveFallenSilent`.
If they are paused before they decide, and die after that answer, it is still excluded, as if they had decided and then died.
