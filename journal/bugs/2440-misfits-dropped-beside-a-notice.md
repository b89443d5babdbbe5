# Bug 2440: beside any notice, newcomers that did not fit were dropped with the commit

**Found by** a model that tested the leads of an earlier review. [Bug 1303](1303-leave-trusts-untried-heirs.md) had it by reading.

**How it showed.** Three hosts joined four, committed once with parity, and then made a container of another type. An old host had got SIGTERM 1.5 s before.
The three were named, and all ended with `the committed state is gone`. No process had died.

**Cause.** Misfits whose loss could cost a commit get one chance to hand over. The ruling took any notice in any report to mean that they had had it, or that their hand-over would cut short another host's trial of its heirs. Then it dropped them without asking the cost.

**Fix.** A report says whether a ruling has sent its host away, and only that uses up the chance. So a misfit's own SIGTERM does not either.
Any other host with notice sits out the regroup that follows such a ruling, and hands over after the misfits, with its trial.

**Tests.** `BesideANotice.MisfitsStillHandOver`, `BesideANotice.MisfitsGetOneChance` and `AgentAmongPeers.ThatHasNoticeLetsMisfitsGoFirst`.

**Cost.** That other host leaves one regroup later. Reports have one more field.

**A misfit that had failed three admissions** was still dropped without asking the cost. A hand-over is progress, so such hosts could otherwise take turns and keep the job from its work.
It now hands over like any other, and the regroup after a hand-over does not admit it. The test follows `MisfitsStillHandOver`.
