# Bug 869: some counters were not merged beside a plain conveyor, so their senders crawled

**Found by** an independent check of the sizes at which Relay changes its ways.

**How it showed.** While their owner waited in an epoch, Python's `int64` counters took 1.7 million updates in 20 s. On 64 nodes, so it went for all counters.

**Cause.** Merging went by the operation's type, and Python has types of its own. The conveyor of the bundles had no rule at all.

**Fix.** Any addition of integers merges, and an operation that is chosen at run time gives its own rule. Past the allowance, a bundle is decoded into the map's merged updates.

**Tests.** `Bundling.ATargetThatPollsAddsUpWhatComesInBundles`, `python.test_merging`.
