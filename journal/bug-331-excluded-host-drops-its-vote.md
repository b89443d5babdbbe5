# Bug 331: a host whose processes were named for a pause gave up its vote

**Found by** one of 2,000 fresh runs of `relay-chaos run`, at b42480d.

**How it showed.** Of four hosts, one was cut off, and the processes of two passed the pause limit. Those woke, were told `excluded`, and left. Their launchers left too, and the fourth host was refused as a minority: 27 of 32 runs of that seed.

**Cause.** An agent stayed for its vote only if one of its processes had crashed. These had left in good order.

**Fix.** It also stays if a process had been named lost when it left. All 32 runs then passed.

**Test.** `fault.excluded-hosts-vote`, which is that seed. Without the fix it fails most of the time, not always.

**Cost.** Such a launcher ends only when the survivors have regrouped or ended, as after a crash.
