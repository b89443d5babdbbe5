# Bug 242: the launcher killed an unrelated process that had got a dead rank's id

**Found by** someone attacking the fix of bug 12.

**How it showed.** A rank left a daemon in a session of its own, and ended. Its id went to a stranger that led a process group. As the job ended, the launcher waited for the stranger, killed it, and exited with 0.

**Cause.** The launcher went by the number of a rank's group for as long as anything held the lifeline, though the group was empty.

**Fixed.** At every step, and before every look, it forgets a group whose leader it has reaped if that group is empty, or if a process has the leader's id again.

**Test.** `launcher.test_endings`, `ReusedId`. It needs a PID namespace.

**Cost.** Two calls a step for each ended rank that has left something in its group. A stranger could still be mistaken if the group empties, the ids wrap, and the stranger makes a group and leaves it to its children, all between two steps of the launcher.

**Attempt to break it.** The stranger with a rank's id lives. Filters under `setsid`, `timeout` and job control are still awaited.
