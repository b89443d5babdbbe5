# Bug 386: statistics that a replacement writes lack earlier members (open)

**Found by** a developer, while mending bug 321.

**How it showed.** Rank 2 crashed, and later rank 0 was replaced. The file had no row for rank 2, nor for the first rank 0.

**Cause.** A writer makes its rows from the rosters that it has seen, and drops an account that has no row. A newcomer has seen none before its own.

**Why it is hard.** Its agent could send it the members so far as it enrols, but an agent that was itself restarted does not know them. A whole fix has the survivors hand in their rows with their accounts, which changes the messages.

**Test.** `known_bugs.386-replacement_writes_without_earlier_rows`.

**A try that was undone** (f872601). As it joined, a newcomer asked up to eight survivors who had been members, and waited up to 3 s. All rows were then right in 160 random jobs.
But a tester found that the wait counted as a pause, so a healthy replacement was named lost under a pause limit, and that many newcomers at once could use up a survivor's descriptors.
Statistics must not change a job's outcome. To ask from another thread, a few newcomers at a time, is left to try.
