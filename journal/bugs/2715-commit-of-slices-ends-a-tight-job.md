# Bug 2715: after a loss, a commit of slices ended a job that had the memory of the manual

**Found by** a model that tested as an operator.

**How it showed.** Slices changed 400 elements of a large array. After one kill, their next commit peaked at 10.3 times a part on 3 nodes, where the manual said 7, and at 4.7 on 8 nodes. Under a limit the losses cascaded, and the commits were gone.

**Cause.** After a restore the phase's start is cut for other owners. So the commit carries it along, and has the container whole beside it.

**Fix.** A commit of slices only saves time, so a process that is refused its memory is no longer lost. All free what they have of it, the job regroups, and that phase commits only at its end.

The commit is still that large: see [bug 2717](2717-commit-of-slices-doubles-after-a-restore.md).

**Test.** `state.halves.StartsAgain`, `test_if_a_process_has_no_room_to_commit_slices_and_that_costs_nobody`. **Cost:** none with room.

**What is left.** A model that tested this fix let the first commit of slices fit, and not the second. The job gave way, and then ran out in the phase's own commit, beside the slices that it still held. To drop those would give up confirmed work, and was not tried.
