# Bug 2746: a path that had healed still counted as dead

**Found by** the simulator, in 2 of 111,000 fresh seeds, and by a model that checked a job's record against the promises.

**How it showed.** Up to a minute after a path had healed, a drain was refused, and SIGTERM took healthy hosts along.

| Cause | Fix |
|---|---|
| Each end kept its route for as long as the other's messages came by one. While an eviction is asked for, they never stop | Only trouble on its own path keeps an end's route |
| What a third had carried counted until 10 s had passed without a failure, so for good in a chain of regroups | It counts until a later generation has got anything done, or has lasted 10 s |
| The word of a third that had left held for a timeout | It ends at that moment too |

**Tests.** `sim.routes_end_once_their_path_has_healed`, and `AgentBesideDeadPaths.ForgetsTheLinksOfAGenerationOnceTheNextHasGotWorkDone`.
