# Bug 331: a host whose processes were named for a pause gave up its vote

**Found by** one of 2,000 fresh runs of `relay-chaos run`, at b42480d.

**How it showed.** Of four hosts, one was cut off, and the processes of two passed the pause limit. Those woke, were told `excluded`, and left. Their launchers left too, and the fourth host was refused as a minority: 27 of 32 runs of that seed.

**Cause.** An agent stayed for its vote only if one of its processes had crashed. These had left in good order.

**Fix.** In a job of three hosts or more, it also stays if a process had been named lost when it left. All 32 runs then passed.

**Test.** `fault.excluded-hosts-vote`, which is that seed. Without the fix it fails most of the time, not always.

**Cost.** Such a launcher ends only when the survivors have regrouped or ended, as after a crash. So a supervisor that starts it again once it has ended misses that regroup, and the replacements wait for a later one.
And if its host dies while it stays, that counts against the survivors' majority.

**Attempt to break it.** In about 215 runs on real sockets, shared with [bug 236](236-named-end-is-not-told-so.md), no job had two sides or differing lists, and no launcher hung. But they found two things.

- Of two hosts, the excluded one stayed and then lost power, and the other's regroup was refused: 3 of 3 runs. There staying gains nothing, since either is a quorum once the other has left. So it now leaves at once, and the other regrouped in 3 of 3.
  The tests are `AgentWithOnePeer.LeavesIfItsProcessWasExcluded` and `AgentAmongPeers.KeepsItsVoteIfItsProcessWasExcluded`.
- Of three hosts, one that a supervisor started again missed the regroup: 3 of 3 runs. That stays, as the cost above.
