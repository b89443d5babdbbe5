# Bug 2632: a crash at the only bridge parted the other hosts

**Found by** a model that tested the mends under network faults.

**How it showed.** If all processes of the only bridge between other hosts died, its healthy launcher left too. Among five hosts, one SIGKILL ended the job with "the committed state is gone".
So did its `leave()` part the others, in a job without a `Checkpoints`.

**Cause.** A host with no process left dropped out of the roster, and so was no third.

**Fix and cost.** [Entry 2742](../2742-a-bridge-outlasts-its-processes.md).

**Tests.** `test_the_only_third_outlasts_its_processes_through_two_regroups` and the next in `launcher.test_dead_paths`, `sim.the-bridges-lose-their-processes` and `model.bridges`.
