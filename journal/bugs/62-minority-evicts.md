# Bug 62: a minority that came back evicted the majority

**Found by** the review of commit 149963b that made the first list of bugs.

Under `allow_minority` an agent obeyed any succession, also one that a single node had made while it was cut off.

**Fix.** A succession that is made without a quorum says which agents were within its reach. One that was not, and whose own side is a quorum, ignores it, and the proposals and votes
for it, and gives those agents up. Such a succession is also sent before any later roster, which is then not followed.

**Test.** `sim.minority-comes-back_4`. The rule that a majority which was never parted is not refused no longer has an exception for a generation that has a successor.

**Cost.** A succession has one more field.

**Attempt to break it.** The script passes, as do 2,000 seeds of its story on a slow network. It was not attacked on real sockets.
