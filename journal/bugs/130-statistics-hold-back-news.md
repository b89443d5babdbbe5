# Bug 130: with statistics, a paused process held back the news that another had left

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** The leaver was named after 6.7 s, against 0.6 s without `--stats`.

**Cause.** It saw to the statistics, which may wait for a paused process, before it told its agent.

**Fix.** It tells its agent first, and goes on answering enquiries until the statistics are done.

**Test.** `insight.stats`, `test_a_leaver_is_named_while_it_waits_for_a_paused_ranks_figures`.

**Cost.** A leaver hears no verdict after it has told its agent. If it writes the file, it learns of a later
failure only from the others' accounts.
If rank 0 leaves early, the others now hear of it before it asks for their figures, which it does after a quiet
second. Those that exit within that second without leaving are missing from the file, which used to have them.
Under Open MPI one such run left no file, presumably because their exit had the writer killed.

**Attempt to break it.** Ranks 0 and 2 left early under `relay run`, MPICH and Open MPI, while the others left,
lingered, exited or were paused. Counts were exact for all that reported, and 45 ordinary jobs had whole, exact
files. It found the cost above.
