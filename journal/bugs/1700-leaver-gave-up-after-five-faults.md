# Bug 1700: a leaver gave up its hand-over after five faults

**Found by** `sim.state.leavers_on_fresh_seeds`, with seed 1726405477.

**How it showed.** A process was in `leave()`, and a fault cut short each of five hand-overs in a row. It then left. The two newcomers that stayed had not caught up,
and were told that the state was gone. No phase had been committed, but the same would have cost commits in memory.

**Cause.** `leave()` had a limit of five tries, although it was healthy and the others were still regrouping.

**Fix.** It tries for as long as they do. Their own limit on regroups ends that, and so does an abort or a refused regroup.

**Test.** `sim.state.leaver_outlasts_five_faults`.
