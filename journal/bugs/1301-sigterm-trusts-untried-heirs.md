# Bug 1301: hosts with notice left the job to heirs that could not restore

**Found by** a review of [bug 1031](1031-drain-to-an-unfit-heir.md)'s fix, which held that hosts with SIGTERM lose nothing by going at once.

| How it showed | Cause | Fix |
|---|---|---|
| Both hosts got SIGTERM. Of two that waited, one had another build. The old hosts exited with 0, and the job ended as `misuse`. | Only `relay drain` stayed for a restore, and newcomers alone can't tell which of them is wrong. | Any host with notice stays. |
| By reading, staying alone would have dropped both heirs. | Misuse costs all untried hosts. | While all members are leaving, a regroup admits one new host. |
| Two of three hosts got SIGTERM, and three unfit ones waited. The job ended. | One old heir was thought enough, though it held only some of the copies. | The leavers also stay if more nodes are untried than there are copies. |

A leaver now fails the generation itself as soon as that restore is done, and does not wait for its agent's next try.

**An attempt to break it** had a program whose retry did not restore. The leavers waited until they were killed, and the heir had no quorum.
So a host with SIGTERM gives a trial 10 s, and then hands over untried. `test_sigterm_does_not_wait_for_ever_for_a_restore` shows that.

**Cost.** In those cases a host with SIGTERM needs one more restore and regroup before it exits.

**Left.** [Bug 1303](1303-leave-trusts-untried-heirs.md). The fix also caused [bug 1500](1500-heirs-use-up-the-tries.md).

**Tests.** `test_sigterm_leaves_the_job_to_the_heir_that_fits` and `test_a_notice_leaves_no_part_to_unfit_heirs_alone` in `launcher.test_catching_up`.
