# Bug 2441: the wait for replacements kept hosts with notice from handing over

**Found by** a model that tested the operator's tools.

**How it showed.** Of four hosts with `--replacement-wait 60`, one got SIGTERM, and two more 3 s later. The regroup after the first idled for its replacement, the other two were killed after 30 s, and the last had no quorum.

**Cause.** `has_waited_enough` never looked at notices.

**Fix.** The wait ends once a host that stays in the regroup has notice, and another could be its heir. If only a replacement could be, the wait is that host's best chance, and goes on.

**Tests.** `BesideANotice.NoRegroupWaitsForReplacements` and `BesideANotice.UnlessOnlyAReplacementCouldTakeOver`.

**Cost.** A replacement that misses that regroup gets in at the next, or after a commit.
