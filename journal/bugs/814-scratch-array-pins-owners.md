# Bug 814: an untouched scratch array turned off `set_weight`

**Found by** an independent check of the committed state.

**How it showed.** Beside a scratch array with `keeps_owners`, survivors lost keys in a restore, and a weight had no effect.

**Cause.** A scratch container with entries pins the owners, and an array's entries are its size.

**Fix.** An array counts only if some value differs from the one that it was made with.

**Left.** A scratch array of values that a `State` could not save still pins them.

**Test.** `state.large.Owners`, whose program now has such an array.
