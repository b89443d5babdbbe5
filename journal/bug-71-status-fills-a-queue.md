# Bug 71: polling `relay status` has a paused process named (open)

**How it shows.** Each enquiry leaves a call in a paused process's queue. Once that is full, a new conveyor's links can't be made, and the process is named.

**Cause.** A call that is not taken counts as a dead link, although the process's agent knows that it is alive.

**No fix has been tried.** **Test.** `known_bugs.71-status_makes_paused_lost`, which is expected to fail.
