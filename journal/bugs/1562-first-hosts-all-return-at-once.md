# Bug 1562: if all of a job's first hosts return at once, they don't find it

**Found by** an independent check of clients' records, in 1 of 300 jobs.

**How it shows.** Only hosts that have joined later are left. All the first launchers are started again with `--rejoin`, and are told that there is no job. The job goes on without them.

**Cause,** by reading. Node rank 0 judges as soon as every seat is taken (`Formation::have_all_come`). A host that has joined [takes no seat](901-rendezvous-forgotten-after-joins.md), so its next call comes too late.

**Fix.** If a launcher knows that the name has started a job, the rendezvous judges only after one round of such calls, counted from its own start.
That is 3.3 s up to 25 hosts, and 60 ms more for each further one, but at most half of the start-up timeout.

**Cost.** The refusal of a name whose job is really over comes that much later.

**With empty disks.** If every first host returned at once with an empty `~/.relay`, nothing said that the name was spent, and they started a second job of that name.
Now the rendezvous also waits for that round if node rank 0 has `--rejoin`. So a first start under a supervisor takes that much longer, unless its hosts are as slow to come.
A first start without the flag says that no job is running, and does not wait.

To start at once, and end the younger job when the older one calls, would cost no time. But the younger could have taken over the directory by then, which aborts the older.

**Tests.** `OnlyLaterHostsAreLeft` in `launcher.test_rendezvous_after_joins`.
