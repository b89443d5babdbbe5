# Bug 815: a first state of summed floats counts as gone, though it is made again

**Found by** an attempt to break the fix of bug 802.

**How it showed.** Every attempt added the same doubles to a map. After more losses than copies in phase 0, the survivor was aborted.

**Cause.** The digests of the two first states are compared, and such sums depend on the order of arrival.

**Fix.** With a directory, the first restore writes the first state there, unless the containers are as they were made. Survivors read it like any commit.
A job that knows of no first state discards it, as bug 18 demands. If it can't be written, the digest still decides.

**An attempt to break it** left a replacement alone before it had caught up. It discarded its own job's first state, and ended well with an empty map.
Such a process now goes by the run that the writer's claim shows. `launcher.test_catching_up` has that case.

**Not chosen.** To round before digesting would be a guess. Without a directory and beyond the copies, such a job is still told that the state is gone, as
promised: a map that differs in a last bit looks the same whether the order changed, or a small term was left out.

**Cost.** One more write of the state, in jobs that fill it before their first restore.

**Test.** `state.cases.Restores`, the three of `fill-first`.
