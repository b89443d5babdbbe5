# Bug 1424: a process that is alone on its node can have hundreds of neighbours

**Found by** an independent review of `test_many_processes`, whose limit for 101 lone processes was raised from 64 to 100.

**How it shows.** `relay plan` gives 255 neighbours at 256 x 1, and 126 at 4,096 x 1. The memory bound holds.

**Cause.** `may_have_more_neighbours` in src/plan/choice.cpp lifts the limit for them, [to save a crossing](../240-crossings-or-neighbours.md).

**Not tried.** To remove that exception, and restore the test's limit.

**Test.** `known_bugs.1424-lone_processes_have_many_neighbours`.
