# Bug 77: a crash under a paused agent is told only when that wakes (open)

**How it shows.** While a launcher is stopped, one of its processes is killed. Its neighbours' sockets close, but nobody is told. A list that is decided meanwhile lacks it.

**Cause.** Only a node's own agent reports its exits.

**No fix has been tried.** A neighbour could vouch for the exit, but must not take a reset for one.

**Test.** `known_bugs.77-crash_under_paused_launcher`, which is expected to fail.
