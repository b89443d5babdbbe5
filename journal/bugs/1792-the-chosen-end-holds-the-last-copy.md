# Bug 1792: the chosen end of a dead path holds the last copy of a commit (open)

**Found by** [the promise check with detours](../verification/promises-with-detours.md), in 1 job of 315.

**How it shows.** Of six hosts with the default two copies, nobody can bridge 1 and 2. All processes of hosts 0 and 4 die before that path times out.
One ruling names them and host 2, which holds the last copy of some of their parts. The program is told that the commit is gone, and the job ends. If host 1 is lost instead, the commit is restored.
It also shows on four hosts with one copy and one death, and at the default timeout. The deaths are told only with the ruling.

More hosts are lost than the copies cover, and nothing is restored wrongly. But Relay had a choice, and made the one that loses the commit.

**Cause.** By reading, `ends_to_drop` in `src/membership/blame.cpp` weighs each end by its own report: whether it holds state, and whether it has lost processes itself.
It does not know whose copies an end holds, so deaths on other hosts don't count. Here the two ends cost the same, and the higher goes.

**It is old.** Commit 08f545a7 has it too. That has no detours, so one dead path between hosts 1 and 2 is enough: it named host 2 and lost the commit in 2 runs of 2, and kept it when host 1 was cut off instead.
With all five dead paths of the case, it names both hosts and loses the commit, which the case reports as another end.

**Test.** `known_bugs.1792-chosen_end_holds_the_last_copy` is expected to fail. With `CONTROL=1` it cuts off host 1, and the commit is kept.
