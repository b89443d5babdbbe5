# Bug 65: among hundreds of agents a crash is told late (open)

**How it shows.** At 149963b a kill was told after 21 to 88 s among 512 agents on one machine, where 5 s are promised.

**Cause.** Once a round of reports outlasts the timers, every agent pings every other, and ballots duel.

**No fix of its own has been tried.** Those of bugs 59 and 60 let the timers follow the round trip.

**Test.** `known_bugs.65-many_agents_told_late`, which is expected to fail.

Since those, that test has been told after 1.3 s. It has not been run often enough, nor with 1,000 agents, to call the bug fixed.
