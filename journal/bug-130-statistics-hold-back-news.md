# Bug 130: with statistics, a paused process held back the news that another had left

**How it showed.** The leaver was named after 6.7 s, against 0.6 s without `--stats`.

**Cause.** It saw to the statistics, which may wait for a paused process, before it told its agent.

**Fix.** It tells its agent first, and goes on answering enquiries until the statistics are done.

**Test.** `insight.stats`, `test_a_leaver_is_named_while_it_waits_for_a_paused_ranks_figures`.

**Cost.** A leaver hears no verdict after it has told its agent. If it writes the file, it learns of a later
failure only from the others' accounts.
