# Bug 838: `--drain-slow` drains healthy hosts, and more than half

**Found by** an independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The only host with input was named for its link. It was drained, and the job failed. | Only deliveries counted as work. | A host that pushes over 1.5 times the usual is not named for its link. |
| Two hosts were throttled, and both left, although only 2 of 5 processes then stayed. | Each applied the limit to itself alone. | The agent that names them applies it to the sum, with those that have notice. |

**Cost.** A host that both sends most and has a slow link is not named.

**Tests.** `tests/unit/membership/slow_hosts_test.cpp`. Both forms showed on real processes before the fix, and neither after it.
