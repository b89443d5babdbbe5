# Bug 836: new hosts behind a firewall end a healthy job

**Found by** an independent check of the guards.

**How it showed.** Four hosts joined a job of three, and took calls only at their `--join-port`. The old hosts were refused their regroup, or were themselves named as the smaller side.

**Cause.** Any number of hosts got a vote at once, and the choice between a dead link's ends counted only votes.

**Fix.** In a job with a `Checkpoints`, a regroup adds only so many hosts that those which hold the state are a quorum without them. The rest get in after later commits.
Reports say who holds nothing yet, and any number of those is named before one that holds the state.

**Cost.** A job at most doubles with each commit. A job of one host always admits one.

**Tests.** `test_newcomers_never_outnumber_the_hosts_that_hold_the_state` in `tests/launcher/test_joining.py`, and `Removals.ADeadLinkCostsTheEndsThatHoldNothing`.
