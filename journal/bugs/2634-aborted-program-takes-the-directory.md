# Bug 2634: a run that only restores takes the directory from a running job

**Found by** a model that tested leads from the code.

**How it shows.** A second run that restores from a running job's directory takes it, even if it then gives up without a commit. The first job ends at its next commit or loss.
The first job ends with "has been taken over by another job". Its last commit stays good.

**Cause.** A restore claims the directory. It must, or a job that was given up for dead could commit first and end its successor.

**Fix.** Rank 0 locks one byte of the claim's file, which the system frees however it ends. A job that finds another's claim without a lock, and its own commit still the newest, regroups and takes the directory back by the usual steps. The lock only decides whether to try: the renames keep the commits safe as before, also where locks don't reach other hosts.

| Option | Why not |
|---|---|
| Claim at the first commit | See the cause |
| Give the claim back at the end | No destructor runs after `exit()` or a crash, and rank 0 can't tell whether the rest go on |

A second job that is still running takes the directory over, as the manual says.

**Tests.** `state.cases.Fence`, `test_one_that_has_ended_without_a_commit_has_overtaken_nobody` and the next. **Cost:** one descriptor in rank 0, and a regroup.

**Still open.** A model that tested this fix found that a job of several stages still ends at its next one. A job that has lost the first of the launcher's folders counts as having lost them all.
We let it pass a claim there that is abandoned, and took that out again: a paused old job could then go on beside the later stages of its successor. The case is `tests/known_bugs/state/second_run_ends_a_later_stage.sh`.
