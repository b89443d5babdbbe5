# Bug 1425: the eviction of a healthy host uses up a spare copy

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it shows.** A host that answered was evicted. Two processes were killed before the restore had ended, and a commit with two spare copies was gone. With a drain in its place, the state survives.

**Cause.** An evicted host is treated as lost, and hands nothing over, even if it could.

**Not tried.** To have a host that still answers hand over first, for a bounded time.

**Test.** `known_bugs.1425-eviction_costs_a_copy`.
