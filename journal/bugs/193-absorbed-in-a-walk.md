# Bug 193: a combining map took an update inside its own `for_each`

**Found by** an outside check against the promises, at commit 3bbd24f.

**How it showed.** It did not throw, as long as the combiner absorbed the update. A later one could throw, or fail the phase as the combiner let go.

**Cause.** Only sending looked for a walk.

**Fix.** In a walk the combiner is passed by.

**Test.** `cluster.Containers.ACombiningMapRejectsAnUpdateInsideItsOwnForEach`.

**Cost.** A load and a branch for each update of a combining container, not timed. Others have none.

**Nearby.** `try_update` of a second `Updates` during a phase returns false, and does not throw. That is right: it never starts a phase, and takes nothing. The `progress()`
that must follow throws (`cluster.Containers.TryUpdateOfASecondUpdatesTakesNothing`).

**Attempt to break it.** It throws in the map's own walk, also between phases, in a nested walk and from `try_update`, and the phase goes on with right sums. Another map, a copy and a plain array may still be updated there, and combining goes on after a walk that threw or walks on two threads.
