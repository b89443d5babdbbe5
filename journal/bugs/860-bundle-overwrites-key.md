# Bug 860: from 64 nodes on, a hash map lost counts beside a slow rank

**Found by** an independent check of the containers.

**How it showed.** On 64 nodes one rank computed for some seconds while another added 1 to many keys. Every process got `done`, and the map held 1,595,124 of 1,595,182 counts.
Python's counters and `relay-kmer count --updates` lost counts in the same way.

**Cause.** The sweep in `KeyBins::take_turn` forgot which bin was full before it had sent any key of that bin. If the conveyor refused the first, the bin still had 32 keys,
but `add_last` took it for one of 31, and its next key replaced the last. The endgame counts what was pushed, so it can't see a loss above the conveyor. No test gave bundles a slow rank.

**Fix.** A bin stops being the full one only when a key has left it. That costs nothing.

**Tests.** `KeyBinsModel.AFullBinWhoseSweepIsRefusedLosesNoKey` has the very steps. `KeyBinsModel.SkewedKeysLeaveOnceThroughRandomRefusals` finds them by chance.
`SlowRanks.ACountOfSkewedKeysIsExactBesideAPausedRank` checks every entry on 64 nodes, and runs at any size. The other `SlowRanks` scenarios compare each other holder of updates with a model.
Those can't be had without a conveyor, so their refusals come from small buffers and from ranks that rest at random.

**So that the next such loss is told.** The bins, a helper's sums, a table's buffer, the updates that wait for a walk, and combiners now count what goes in and what comes out.
If the two differ when a process closes its conveyor, the phase fails before anybody is done (`Miscounts`). That costs an increment for each key that is binned.
A combiner counts its entries and not its merges, which would slow its fast path. Overflow memory, what is set aside and thread handles have no second count.
