# Bug 463: One launcher without a pause limit switches it off for the next host

**Found by** a tester of the core, at commit dd3a7274.

**How it shows.** Of four launchers of one process, all but launcher 2 have `--pause-limit 4`. Rank 3 is stopped, and is not named in 25 s.
If launcher 1 lacks the limit instead, it is named after 5 s. So it is if launcher 3 itself lacks it.

**Cause.** `PauseMonitor::review` judges its own agent and the next, and stops there if the next has a process that waits. That one judges by its own limit,
which may be longer, or none. So a host whose processes are all paused has the limit of the host before it.

**Fix.** The rendezvous takes the shortest limit that any process gave, and every roster carries it. Agents and processes go by that. A newcomer takes the job's limit, and logs it if it asked for a shorter one.
Having `Presence` carry the limit was not built: it would have spread by one host at a time, and not to the processes. The protocol changes.

**Tests.** `test_the_limit_of_any_host_is_that_of_the_job` and `test_a_process_without_a_limit_of_its_own_shows_life_too` in `launcher.test_slow_updates`.
