# Bug 866: a long chain of combiners could overflow the stack

**Found by** an independent check of the containers. The manual warned of it.

**Cause.** The update that completes a survey has its combiner let go of all cold keys, the last of which completes the next combiner's survey. So calls nested as deep as the chain was long.

**Fix.** Inside 64 send functions, a combiner refuses what it can't merge on the spot, as `absorb` always may. A queue in place of the nesting was not built, since its memory would have no bound.

**Test.** `Combining.ALongChainDoesNotNestAsDeepAsItIsLong` measures the depth.
