# Bug 1206: a simulated job keeps regrouping

**Found by** a sweep of fresh seeds: 7310019879, with `--scale mixed --departures`.

**How it shows.** After two evictions, a freeze and a stopped agent, the job regroups 241 times and does not finish.

**Cause.** Not traced. It may be the simulator's own mistake. No fix was tried.

**Test.** `known_bugs.1206-seed_7310019879`.
