# Bug 2745: a bridge that was drained with the hosts behind it left first

**Found by** a model that checked a job's record against the promises.

**How it showed.** One `relay drain` named the only bridge and the three hosts behind it. Their order came a second later, by a detour. The bridge left alone, the job split, and the commit was lost, in 4 runs of 9.
If the program objected on those hosts, it always did.

**Cause.** The bridge took every host of the command for a leaver, whether or not it had notice.

**Fix.** A host waits until the others of its command have notice. One that has none after 5 s counts as staying.
And a bridge that has handed over [stays as a third](../2742-a-bridge-outlasts-its-processes.md) for any that remain.

**Test.** `AgentBesideDeadPaths.DoesNotLeaveBeforeThoseOfItsCommandThatNeedIt`.
