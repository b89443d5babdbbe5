# Bug 462: A node whose ranks have all left counts against the survivors if its launcher dies later

**Found by** a tester of the core, at commit dd3a7274.

**How it shows.** Of two launchers of one process, rank 0 calls `leave()` and goes on with work of its own. Its launcher is killed 2 s later. Rank 1 is told
"lost rank 0: exited without leaving the job", which is untrue, and is refused its regroup as 1 of 2 nodes. If rank 0 exits at once, rank 1 goes on. No item is lost.

**Cause.** `Launcher::run` says farewell once its children have ended, not once its members have left. So the node keeps its vote through any work after `leave()`, also a wrapper's.

**Fixed.** The agent says farewell when the last member has left: see [the rule for lists](../100-who-is-in-a-list.md), which has the tests.
