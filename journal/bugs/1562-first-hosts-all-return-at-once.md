# Bug 1562: if all of a job's first hosts return at once, they don't find it

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it shows.** Only hosts that have joined later are left. All the first launchers are started again with `--rejoin`, and are told that there is no job. The job goes on without them.

**Cause,** by reading. Node rank 0 judges as soon as every seat is taken (`Formation::have_all_come`). A host that has joined [takes no seat](901-rendezvous-forgotten-after-joins.md), so its next call comes too late.

**Fix.** If a launcher knows that the name has started a job, the rendezvous judges only after one round of such calls, counted from its own start.
That is 3.3 s up to 25 hosts, and 60 ms more for each further one, but at most half of the start-up timeout.

**Cost.** The refusal of a name whose job is really over comes that much later.

**What is left,** by reading. If every first host returns at once with an empty `~/.relay`, nothing says that the name is spent, and they start a second job of that name.
To wait there too would delay every first start that has `--rejoin`.

**Test.** `test_all_the_first_hosts_return_at_once` in `launcher.test_rendezvous_after_joins`.
