# Bug 94: an update after `std::move(map.local())` crashed

**Found by** the review of commit 149963b that made the first list of bugs, which saw it once or by reading.

**How it showed.** A program that moved its results out between phases, and went on, crashed in the next phase. An array did the same.

**Cause.** The part was left without its memory, and updates are applied unchecked.

**Fix.** A part that is moved from is left as it was made: an empty map, or an array of `Value{}`.

**Test.** `cluster.Containers.APartThatWasMovedOutStartsAfresh`.

**Cost.** Moving a part allocates, for an array as much as it takes, and may throw `std::bad_alloc`. So `std::swap(a.local(), b.local())` of arrays is no longer
free: ten swaps of parts of 160 MB took 1.3 s, and the peak of memory went from 311 to 616 MiB.

**Attempt to break it.** Maps, keyed lists and lists that were moved out, or onto themselves, worked in later phases under ASan. It found the cost of a swap.
