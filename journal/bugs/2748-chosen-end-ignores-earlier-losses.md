# Bug 2748: the choice of a dead path's end ignored the losses of earlier generations

**Found by** a model that read [bug 1792](1792-the-chosen-end-holds-the-last-copy.md). Another reproduced it.

**How it showed.** Two of six hosts die, and the rest regroup. A path that nobody can bridge then blocks the restore. Relay named the end that held the last copy, and the commit was lost.

**Cause.** An agent forgot its processes' partners at each regroup, so both ends seemed to risk the commit, and the higher went.

**Fix.** It keeps them until a restore or a hand-over has moved the copies, and counts those that are lost meanwhile. An end reports how many more it can spare.

**Test.** `test_also_if_its_partners_were_lost_in_an_earlier_generation` in `launcher.test_dead_paths`.
