# Bug 1303: `leave()` hands the state to newcomers that may not fit (open)

**Found by** a review of [bug 1031](1031-drain-to-an-unfit-heir.md)'s fix.

**How it shows.** Hosts call `leave()` just after others have joined, and before any restore. If too many of those have another build, the job ends.

**Cause.** Only a restore shows whether a newcomer fits. A host with notice [stays for one](1301-sigterm-trusts-untried-heirs.md). A process in `leave()` can't, since its program makes no more containers.

**Fixed** where a tried host stays. No more new nodes then inherit than there are copies, unless some process has declined its share. A hand-over also no longer ends a probation, which had let one unfit heir end the job as `misuse`, after a notice too.
`test_leave_leaves_no_part_to_unfit_heirs_alone` and `test_an_unfit_heir_is_still_dropped_after_the_hand_over` in `launcher.test_catching_up` show those.

**Open** where only newcomers stay. If their containers differ, the job ends as `misuse`, though some of them could have gone on. They find that out as they connect, before any has compared its containers with the commit.

**Not tried.** To drop one side blindly would be right half of the time. Each would have to check its containers against the inherited manifest before it connects them, when nothing yet says which `Checkpoints` they are for.

**Test.** `known_bugs.1303-leave_trusts_unfit_heirs`, expected to fail.

**Three forms with SIGTERM,** found by an attempt to break the fix of bug 1301. No fix was tried.

- Heirs that need over 10 s to restore are trusted untried. With one of two unfit, 3 of 3 jobs lost their commits.
- Each trial counts as one of the five tries. Five unfit heirs ahead of a fit one lost the job, in one run.
- So do trials that go well, which is new with that fix. With 26 fit hosts waiting, two leavers exited with 143 and handed nothing over, in 4 of 4 runs. No data was lost. A trial that ended in a restore should not count.
