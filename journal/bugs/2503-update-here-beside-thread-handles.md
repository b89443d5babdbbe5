# Bug 2503: a handler's `update_here` did not show beside thread handles

**Found by** a model that tested the tables.

**How it showed.** A filter in front of a large array found over 400,000 distinct keys among 200,000, if two threads had handles for the array.

**Cause.** A thread's turn diverts arrivals, to apply them later beside the other threads. The diversion sat in `Container::take_in`, where updates in place pass too.

**Fix.** It is now in `PartChute::receive`, which sees only what has just been pulled. Updates in place, and whatever was set aside among them, wait for the other threads and are applied.

**Test.** `Accessors.AHandlerSeesItsUpdatesInPlaceBesideThreadHandles`. **Cost:** none.
