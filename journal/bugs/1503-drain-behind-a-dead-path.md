# Bug 1503: the drain of one end of a dead path costs both ends

**Found by** an independent check of evictions and drains, in 12 of 12 jobs.

**How it shows.** The path between two hosts dies, and one of them is drained or gets SIGTERM. The timeout names the other, and the first then leaves.

**Cause.** `ends_to_drop` spares a drain's last heir, but otherwise does not ask who has notice.

**Fix.** Among choices that cost as many hosts, `ends_to_drop` takes the one with notice. Either way one host goes without a hand-over, so the copies are no worse off.
The term comes after the count of hosts: ahead of it, three hosts with notice would go unasked in place of one without.

**Tests.** `Removals.ADeadLinkCostsTheEndThatHasNotice`, and `launcher.test_dead_paths`.
