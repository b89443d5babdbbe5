# Bug 440: despite a pause limit, `regroup()` waited without limit for a paused agent that had no process left

**Found by** a tester of the core's promises, with real processes.

**How it showed.** Three hosts had one process each and a pause limit of 4 s. One process was killed, and its launcher was stopped
0.12 s later. The survivors were told `lost`, and then sat in `regroup()` until it woke, with nothing in the log. So they did if the
process had left the job, and its host was stopped at any time before the next regroup.

**Cause.** The pause monitor skipped an agent whose ranks were all lost. But such an agent stays and votes, and a regroup needs all
that stay to be ready.

**Fixed.** After an alarm, the monitor asks such an agent too, unless it is named, has gone or has said farewell. One that is ready is
asked only if the agents with processes are no quorum by themselves. The time in which nobody needed it does not count towards the limit.
With or without a limit, a long wait for it logs `waiting for` with the ranks that it had, and their host.

**Tests.** `PauseMonitor.*WithoutProcesses*`. Both cases above now regroup about a second after the limit.

**Cost.** One more question at a time for such an agent, between an alarm and the regroup. One that is given up loses its vote, like any
paused host. If the rest are then no quorum, as when it is the first of two hosts, they are refused where they used to wait.

**Attempt to break it.** In 160 random jobs with cuts, resets, loss and delay, no running launcher without processes was given up. In 122 with launchers stopped at random, no survivor was stuck.
Aimed runs found [bug 442](442-short-cut-counts-as-a-pause.md), which is older, and which this fix extends to such launchers.
