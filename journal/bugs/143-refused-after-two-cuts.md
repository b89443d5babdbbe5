# Bug 143: after two cuts in a regroup, a side that was no minority was refused

**Found by** the simulator.

**How it showed.** In seed 7401803 of `troubled-ballots`, with a round trip of a fifth of the timeout.

**Cause.** The second cut, of 3.4 s at a timeout of 4 s, began when a succession had the votes of a quorum but its leader had not heard so. On so slow a network the cut timed out, and the leader
was refused and left, with a farewell that reached nobody. The others had to adopt its succession, and the one host that was left of that generation had no quorum.

**Fix.** That of bug 141: the cut no longer times out. The tests are those of that bug.

After a cut that does outlast the timeout, such a refusal is right. The succession may have been decided, and its leader may be carrying on as the lower half of it.

Seed 88605092 at a timeout of 10 s looked alike, and is bug 69: a paused host is named after a reset, and keeps its vote while others leave.

**Attempt to break it.** Its seed passes, and so do 2,500 fresh ones at a round trip of a fifth of the timeout. That was in the simulator only.
