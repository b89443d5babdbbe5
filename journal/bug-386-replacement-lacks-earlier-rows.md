# Bug 386: statistics that a replacement writes lack earlier members (partly open)

**Found by** a developer, while mending bug 321.

**How it showed.** Rank 2 crashed, and later rank 0 was replaced. The file had no row for rank 2, nor for the first rank 0.

**Cause.** A writer makes its rows from the rosters that it has seen, and drops an account that has no row. A newcomer has seen none before its own.

**Fix.** As it joins, a newcomer asks up to eight survivors for all members so far, and starts its summary from the first answer. It takes no account before that.
It can then answer in its turn, so the list outlasts all of the first members. The accounts of those that left come from its host's store, as for any writer; on another host they are what is left of bug 140.

Two other ways were not built. An agent that was itself restarted does not know the members. Rows that travel with every account would make each grow with the job.

**Tests.** `launcher.test_endings.NewWriter`. The case that first showed the bug now passes. By hand, the rows were also whole with a new launcher for rank 0's node, and after 35 replacements in a job of 24.

**Cost.** Only with `RELAY_STATS`. A newcomer's join takes one more call, or 3 s if none of those asked answers. It and they keep a row for each member. There is a new question, `AskPastMembers`, and its reply.

**Left.** If nobody answers, the newcomer goes without, and so may a later one that asks it (`known_bugs.386-replacement_writes_without_earlier_rows`, in which the only survivor is now paused).
To wait longer would keep it from hearing of a failure. A `relay run` that joined late and writes for a crashed process still has only the rosters that it has seen. No fix has been tried for these two.
