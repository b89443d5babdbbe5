# Can a host whose processes die seconds apart cost one regroup? Not by a plain rule

On 256 machines, `relay-phase --kill` cost two regroups and two restores ([1941](1941-where-the-time-goes.md)). There each process kills itself once it has made half of its share.
The first death fails the generation. The others on that host are then healthy, ask to regroup, and die only when they have done more work, which is after the restore.

| Rule, weighed by reading | Why not |
|---|---|
| Hold the regroup until the host has been quiet for a while | They die of work, and do none while it waits. Every single death would pay for the wait |
| Ask the kernel which of the others are dying, and list those at once | A process that has its SIGKILL can't ask to regroup. So it already costs no second restore, only a generation that fails at once |
| Name all of a host once two of its processes have died | It names live processes, which the rule on accuracy forbids. It would also shrink a job whose killer of memory has just made room |

So nothing was changed. The same 256 machines, with all of a host's processes killed together, took one regroup and one restore.
