# Bug 1503: the drain of one end of a dead path costs both ends (open)

**Found by** an independent check of evictions and drains, in 12 of 12 jobs.

**How it shows.** The path between two hosts dies, and one of them is drained or gets SIGTERM. The timeout names the other, and the first then leaves.

**Cause.** `ends_to_drop` spares a drain's last heir, but otherwise does not ask who has notice.

**Not tried.** To prefer the end that has notice. It would then hand nothing over, so that needs a weighing of copies. [Bug 1425](1425-eviction-costs-a-copy.md) waits for the same change.

**Test.** `known_bugs.1503-drain_behind_a_dead_path` is expected to fail.
