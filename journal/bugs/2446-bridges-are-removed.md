# Bug 2446: the only bridge was evicted or drained

**Found by** models that tested the record of a job's answers, and the leads of an earlier review.

| How it showed | Cause |
|---|---|
| `relay evict --force` of the only bridge was granted, and the commit was lost | Evictions did not look at dead paths |
| A drain or `--drain-slow` took it, if the paths dropped only large packets | The agents' own packets passed, and the processes' detours were not counted |
| A drain took it, if other hosts carried other detours, or the other bridge had just been killed, or both were drained | The bridge knew only the routes that it carried |
| A refused drain of several hosts drained some | Each judged only itself |
| Across a dead path, `relay drain` advised `relay evict`, which advised `relay drain` | The command called the host only directly |

**Fix and cost.** [Entry 2444](../2444-one-judge-of-bridges.md). Orders now go through a third if a direct call is not taken in 0.3 s.

**Tests.** `Bridges.*`, `AgentBesideDeadPaths.*`, `launcher.test_dead_paths` and `sim.the-bridges-must-go`.
