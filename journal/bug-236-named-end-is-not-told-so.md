# Bug 236: the end that is named is told that the other was lost (open)

**Found by** someone attacking the fix of bug 72.

**How it shows.** No packet of over 1,400 bytes passes between two hosts. At the second failure host 0 is told `lost`, rank 1. In 4 to 7 of 8 runs host 1 is told `lost`, rank 0, in place of `excluded`
and the same list. Its regroup was refused in every run that was looked at, so the job does not split.
So it is among three hosts, if no large packet leaves the port of one: that one was told that the other two were lost, in 4 of 4 runs.

**Cause.** Not traced. Each agent takes the other for unreachable once their links have gone deaf again ([bug 72](bug-72-only-small-packets.md)). One without a quorum may tell its processes a ruling of its own,
as the smaller side of a cut must, and seems to do so before it has the other's complaint or decision.

**Left to try.** No fix has been built. An agent whose only complaints are of deaf links still hears the other ends, so it could wait for their decision. That changes when a ruling is given, and needs the simulator's runs.

**Test.** `known_bugs.236-named_end_is_not_told_so`, expected to fail.
