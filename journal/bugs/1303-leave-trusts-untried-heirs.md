# Bug 1303: `leave()` hands the state to newcomers that may not fit (open)

**Found by** a review of [bug 1031](1031-drain-to-an-unfit-heir.md)'s fix.

**How it shows.** Hosts call `leave()` just after others have joined, and before any restore. If too many of those have another build, the job ends.

**Cause.** Only a restore shows whether a newcomer fits. A host with notice [stays for one](1301-sigterm-trusts-untried-heirs.md). A process in `leave()` can't, since its program makes no more containers.

**Fixed** where a tried host stays. No more new nodes then inherit than there are copies, unless some process has declined its share. A hand-over also no longer ends a probation, which had let one unfit heir end the job as `misuse`, after a notice too.
`test_leave_leaves_no_part_to_unfit_heirs_alone` and `test_an_unfit_heir_is_still_dropped_after_the_hand_over` in `launcher.test_catching_up` show those.

**Open** where only newcomers stay. If their containers differ, the job ends as `misuse`, though some of them could have gone on. They find that out as they connect, before any has compared its containers with the commit.

**Not tried.** To drop one side blindly would be right half of the time. Each would have to check its containers against the inherited manifest before it connects them, when nothing yet says which `Checkpoints` they are for.

**Test.** `known_bugs.1303-leave_trusts_unfit_heirs`, expected to fail.
