# Bug 815: a first state of summed floats counts as gone, though it is made again

**Open.** No answer is wrong, and a new job works. `tests/known_bugs/state/first_state_of_floats.sh` shows it.

**Found by** an attempt to break the fix of bug 802.

**How it showed.** Every attempt added the same doubles to a map. After more losses than copies in phase 0, the survivor was aborted.

**Cause.** The digests of the two first states are compared, and such sums depend on the order of arrival.

**Not tried.** To round before digesting would be a guess. With a directory, the first state could be written there for this job alone (see bug 18).
