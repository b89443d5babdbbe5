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

**Without a directory, both runs were made.** A key first got 2^-53, 2^-53 and 1, which gave 1 + 2^-52. After a loss with no copies, one retry added them with the 1 first, and the other added only the 1.
Both then held exactly 1, and both were told that the state is gone. A digest of the updates would tell them apart. But they are made before any `State` exists, so every program with floats would pay
for it, and the manual promises that it does not. No phase has been committed then, and the manual demands the same bits, so this is a limit of too few copies.
