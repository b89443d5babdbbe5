# Bug 2715: after a loss, a commit of slices ended a job that had the memory of the manual

**Found by** a model that tested as an operator.

**How it showed.** Slices changed 400 elements of a large array. After one kill, their next commit peaked at 10.3 times a part on 3 nodes, where the manual said 7, and at 4.7 on 8 nodes. Under a limit the losses cascaded, and the commits were gone.

**Cause.** After a restore the phase's start is cut for other owners. So the commit carries it along, and has the container whole beside it.

**Fix.** A commit of slices only saves time, so a process that is refused its memory is no longer lost. All free what they have of it, the job regroups, and that phase commits only at its end.

The manual now gives the higher figure, since the old one can't be met. Changes can be told only against a start that is cut for the present owners, and slices overwrite it:

| Option | Why not |
|---|---|
| Keep a packed copy of the start from the call on | On 8 nodes that is 2.4 times a part after every loss, even if no slice is committed, and 2.8 in the commit. The table says 1.9 |
| Commit the start anew after every loss | It gives up the repair, which moves only what was lost. With committed slices it needs both copies all the same |

Both figures are reckoned, and neither was built.

**Test.** `state.halves.StartsAgain`, `test_if_a_process_has_no_room_to_commit_slices_and_that_costs_nobody`. **Cost:** none with room.
