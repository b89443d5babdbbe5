# Bug 2512: an assigned part brought its own placement along

**Found by** a model that checked records of jobs against the promises.

**How it showed.** A program swapped the parts of two arrays, of which one had `keeps_owners`. After a loss, the next commit wrote out of bounds.

**Cause.** The two layouts are equal until a loss, and the guard compared them only if both followed the map. Nor did it compare sizes or ranks. And a hash map that was given an empty `HashMapPart{job}` went back to the owners from before the loss.

**Fix.** `WalkGuard` alone judges an assignment. Arrays that differ in size or in `keeps_owners` are refused, in a calm run too. A hash map keeps its own owners.

**Tests.** `CalmOrNot.AnArrayTakesNoPartThatIsPlacedInAnotherWay` and `AMapThatIsGivenAnEmptyPartKeepsItsOwners`. **Cost:** such programs must give both arrays the same options.
