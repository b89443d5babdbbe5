# Bug 1600: a little packet loss keeps the pause limit from striking

**Found by** an independent check of the operator's tools.

**How it showed.** With `--pause-limit 120`, a wholly paused host that lost 5% of its packets was not named within 480 s, in 6 of 6 jobs. At 40e7e104 five of six were named by 156 s.

**Cause.** Any trouble on the path began the whole limit afresh, and [the fix of 442](442-short-cut-counts-as-a-pause.md) made one more kind of loss count as trouble. So the wait grew exponentially with the limit.

**Fix.** Trouble takes off only its own time, from when the path had last worked. After it, the answer gets as long as TCP's back-off can need: the timeout plus 2 s, or the limit if that is shorter.
The same six jobs named the host after 121, 124, 136, 139, 148 and 214 s.

**What is left.** That last stretch must be free of trouble, so losses that recur more often still put the naming off, and a limit under the timeout gains nothing.
These two runs look alike: a paused agent, and a running one whose answer meets a cut at each of TCP's retries. In both, the kernel acknowledges between the cuts and no answer comes.
A shorter stretch was not tried, since it would name the running one, as in 442.

**Tests.** `PauseMonitor.RecurringLossesTakeOnlyTheirOwnTime*` and `...AnAnswerHasTimeToArrive*` fail without the fix. `known_bugs.1600-pause_limit_beside_cuts` shows the rest.
