# Bug 908: two slow hosts both pass the guard of `--drain-slow` (open)

**Found by** an independent check of the operator's tools.

**How it showed.** Of five hosts one was lost, and two more were throttled. Both left, so 2 of 5 processes stayed.

**Cause.** `SlowHostWatch::hear_too_slow` subtracts only its own host's ranks.

**Fix.** None was tried. Proposed: have the agent that names them apply the limit to their sum, with the hosts that already have
notice.

**Cost.** None so far.

**Test.** `known_bugs.908-two_slow_hosts_leave_too_few`, expected to fail.
It shows only if both hosts are named in one review.
