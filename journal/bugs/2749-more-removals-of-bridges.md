# Bug 2749: three more removals took the only bridge, and one removal did not last

**Found by** models that checked a job's record against the promises, and tested the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The only bridge was evicted while the hosts behind it had notice, and their state was lost | Hosts with notice did not count as ends | They do, but not as thirds | `Bridges.NorWhileThoseBehindItHaveYetToHandOver` |
| One of two bridges was drained while the other's launcher was paused | Only a late third was in doubt | So is one that takes no part in [the test of the paths](../2743-paths-are-tested-before-a-host-goes.md) | `AgentBesideDeadPaths.IsNotDrainedWhileTheOnlyOtherThirdIsPaused` |
| The only bridge was evicted while the program had no conveyor | Paths that drop large packets were known only from links | The same test | `launcher.test_dead_paths` |
| An evicted host came back at the next commit, by its own spare | Only a notice kept applicants out | A removed agent refuses them, and its launcher restarts nothing | `test_its_spare_does_not_bring_it_back` in `launcher.test_eviction` |

**Cost.** A host that was dropped by `--short-timeout` loses its spares too. Its launcher can rejoin.

**What stays.** A host that is evicted behind a cut, and misses a second regroup too, never hears why it is out. Its spare can still be admitted.
