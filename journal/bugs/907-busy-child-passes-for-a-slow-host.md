# Bug 907: a rank that waits for its child is named for a slow processor (open)

**Found by** an independent check of the operator's tools.

**How it showed.** Rank 0 ran `gzip` in each phase. With `--drain-slow`, one healthy host after another was drained.

**Cause.** `pace_between` takes all time outside Relay's naps for time in which a core was wanted, so as to see SIGSTOP.

**Fix.** None was tried. Proposed: count only running time, the scheduler's delay, and stops that the control thread has noticed
itself.

**Cost.** None so far.

**Test.** `known_bugs.907-busy_child_passes_for_a_slow_host`, expected to fail.
