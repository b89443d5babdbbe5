# Bug 1562: if all of a job's first hosts return at once, they don't find it (open)

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it shows.** Only hosts that have joined later are left. All the first launchers are started again with `--rejoin`, and are told that there is no job. The job goes on without them.

**Cause,** by reading. Node rank 0 judges as soon as every seat is taken (`Formation::have_all_come`). A host that has joined [takes no seat](901-rendezvous-forgotten-after-joins.md), so its next call comes too late.

**Not tried.** To wait for one round of such calls before that refusal.

**Test.** `known_bugs.1562-first_hosts_all_return_at_once` is expected to fail.
