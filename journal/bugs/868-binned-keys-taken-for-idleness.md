# Bug 868: a counting loop that called `progress()` often slept nearly all the time

**Found by** an independent check of the containers.

**How it showed.** A million keys with `progress()` after every 20 took 14.7 s on 64 nodes, and 0.23 s on 63.

**Cause.** A key that goes into a bin moves no item, so the conveyors took the loop for idle, and napped. A combiner that absorbs all updates did the same at any size.

**Fix.** Bins and combiners note in each turn whether they have taken more.

**Tests.** `Bundling.ALoopWhoseKeysGoIntoBinsIsNotTakenForIdle`, `Combining.ALoopWhoseUpdatesAreAbsorbedIsNotTakenForIdle`.
