# Bug 2043: a leaver took away the only path for another leaver's farewell

**Found by** the simulator, with `--scale mixed --timeout 30 --signing all --departures --state --seed 4044345216` at 494bcb61.

**How it showed.** Of three hosts, the path from 0 to 2 was dead, and 1 bridged it. Hosts 0 and 1 had notice, handed over to 2, and said farewell 2 ms apart.
Host 2 never heard the farewell of 0. It counted two nodes, lost the tie, and was refused a regroup with the only copy.

**Fix.** A host with notice that bridges for another stays until that one has gone, if the rest would have no quorum without its farewell. It then leaves by a hand-over of its own.
It waits 20 s at most, and not at all if it needs a detour itself.

**What failed.** I first kept the bridge's agent in the job until the regroup. It then keeps its vote, and the checker of the quorum objected in 12 seeds of 2,500: its later death would count against the rest.

**Test.** The story `leaver-bridges-for-a-leaver` has 43 refusals in 300 seeds without the fix, and none with it. The seed above no longer shows the bug, with or without it, since its draws have moved.

A bridge that leaves by `leave()`, or has yet to be asked for a detour, [serves on after its farewell](../2200-leavers-pass-on-farewells.md).
