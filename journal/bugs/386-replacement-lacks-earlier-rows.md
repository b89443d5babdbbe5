# Bug 386: statistics that a replacement writes lack earlier members

**Mended** since this was written, by [a file for each process](../92-each-process-writes-its-own-statistics.md).

**Found by** a developer, while mending bug 321.

**How it showed.** Rank 2 crashed, and later rank 0 was replaced. The file had no row for rank 2, nor for the first rank 0.

**Cause.** A writer makes its rows from the rosters that it has seen, and drops an account that has no row. A newcomer has seen none before its own.

**Fix.** Nothing is asked or awaited. Once a job has had a newcomer, each agent appends the members so far to its host's `AccountStore`, where a writer finds them.
An agent that was itself restarted does not know them all, so up to 64 processes, spread over the ranks, also put the list into their accounts. A summary that gets a list which goes back further sums its accounts anew.

**Tests.** `launcher.test_endings.NewWriter`, `Summary.ANewcomers*` and `AccountStore.AnAccountCountsEvenIfItCameBeforeItsRow`. The case that first showed the bug now passes.

**Cost.** Only with `RELAY_STATS`, and after a newcomer. A list takes some 60 bytes a member, so at 4,096 processes each host keeps 250 KB, and the writer is sent 16 MB more.
A newcomer that takes accounts keeps them whole until it has a list that goes back to the launch. `Account` has a new field, and the protocol is `RELAY015`.

**Left.** A writer under a restarted launcher still lacks rows if none of those 64 both knows more and reports (`known_bugs.386-replacement_writes_without_earlier_rows`).
If all who knew are lost, only a list that was sent while the job ran could help. That was tried in one way, below. A restarted launcher could also ask, from a thread of its own; that was not tried.

**A try that was undone** (f872601). As it joined, a newcomer asked up to eight survivors who had been members, and waited up to 3 s. All rows were then right in 160 random jobs.
But a tester found that the wait counted as a pause, so a healthy replacement was named lost under a pause limit, and that many newcomers at once could use up a survivor's descriptors.
Statistics must not change a job's outcome.

**Attempt to break that.** A rank that had left early kept a list that went back to the launch, and so hid the agent's, which was longer. The writer lacked those who had come and gone since.
The agent's list now comes first, and then the longest of the others (`AccountStore.AnEarlyLeaversListHidesNoLaterOne`). Under a launcher that was started again, a stale list can still hide a fuller one that comes later.
