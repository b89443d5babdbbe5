# Bug 94: an update after `std::move(map.local())` crashed

**How it showed.** A program that moved its results out between phases, and went on, crashed in the next phase. An array did the same.

**Cause.** The part was left without its memory, and updates are applied unchecked.

**Fix.** A part that is moved from is left as it was made: an empty map, or an array of `Value{}`.

**Test.** `cluster.Containers.APartThatWasMovedOutStartsAfresh`.

**Cost.** Moving a part allocates, for an array as much as it takes, and may throw `std::bad_alloc`.
