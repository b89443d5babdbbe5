# Bug 2717: after a restore, a commit of slices holds each container that they touch twice

**Found by** a model that tested as an operator.

**How it shows.** Slices change 400 elements of a large array. After one kill, their next commit holds 6 times a part on 3 nodes, where the manual says 3, and peaks at 10.3 for 7. A process that is refused that memory [is no longer lost](2715-commit-of-slices-ends-a-tight-job.md), but a control group's limit would kill it.

**Not mended.** The phase's start is cut for other owners, so the commit carries it along and has the container whole beside it. Changes can be told only against a start that is cut for the present owners, and slices overwrite it:

| Option | Why not |
|---|---|
| Keep a packed copy of the start from the call on | On 8 nodes that is 2.4 times a part after every loss, even if no slice is committed, and 2.8 in the commit. The table says 1.9 |
| Commit the start anew after every loss | It gives up the repair, which moves only what was lost. With committed slices it needs both copies all the same |

Both figures are reckoned, and neither was built.

**Case.** `tests/known_bugs/memory/commit_of_slices_doubles.sh`.
