# Bug 463: One launcher without a pause limit switches it off for the next host (open)

**Found by** a tester of the core, at commit dd3a7274.

**How it shows.** Of four launchers of one process, all but launcher 2 have `--pause-limit 4`. Rank 3 is stopped, and is not named in 25 s.
If launcher 1 lacks the limit instead, it is named after 5 s. So it is if launcher 3 itself lacks it.

**Cause.** `PauseMonitor::review` judges its own agent and the next, and stops there if the next has a process that waits. That one judges by its own limit,
which may be longer, or none. So a host whose processes are all paused has the limit of the host before it.

**Why it is open.** No fix was built. Left to try: have `Presence` carry the limit, which changes the protocol.

**Test.** `known_bugs.463-pause_limit_of_the_host_before`, expected to fail.
