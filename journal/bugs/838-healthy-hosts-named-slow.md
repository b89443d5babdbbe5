# Bug 838: `--drain-slow` drains healthy hosts, and more than half

**Found by** an independent check of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| The only host with input was named for its link. It was drained, and the job failed. | Only deliveries counted as work. | A host that pushes over 1.5 times the usual is not named for its link. |
| Rank 0 waited for `gzip` in each phase, and host after host was drained for its processor. | All time outside Relay's naps counted as wanting a core, so as to see stops. | With each pace, the control thread looks whether the main thread sleeps outside Relay. For 10 s after that, only the kernel's figures count. |
| Two hosts were throttled, and both left, although only 2 of 5 processes then stayed. | Each applied the limit to itself alone. | The agent that names them applies it to the sum, with those that have notice. |

Counting only the kernel's figures at all times would be simpler, but would miss SIGSTOP and time that a hypervisor steals.

**Cost.** A host that both sends most and has a slow link is not named. Nor is one that is stopped by signals while its program also sleeps.

**Left.** The look is a sample every 2 s. A program that sleeps for only half of its time can be missed three times in a row, and is then still named if it hardly computes.

**Tests.** `tests/unit/membership/slow_hosts_test.cpp`, and `test_a_rank_that_sleeps_is_not_short_of_a_processor` in `tests/launcher/test_slow_hosts.py`.
