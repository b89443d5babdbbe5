# Bug 2413: a new container that the slices have emptied gets its entries back

**Found by** a model that tested this round's fixes to resumable phases.

**How it showed.** A set was filled, kept by `keep_new_containers()` and emptied by the slices. After a kill it had all its keys. No release had this.

**Cause.** It had no piece of the start and none of slices, so the call left it as the retry had filled it.

**Fix.** A container that is new in its phase always gets a piece.

**Test.** `state.halves.SeesTheStart`.
