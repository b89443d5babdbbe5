# Bug 380: the statistics lacked what moved after a conveyor's last sample

**Found by** a tester of the operator's tools.

**How it showed.** A rank called `abort()` in its loop and returned. Its row said `reported`, with nothing pushed or delivered, though it had moved over 50,000 items.

**Cause.** Only `advance` took samples, every 10 ms and at the end of an epoch.

**Fix.** A conveyor also records its counts as it is destroyed, as the process leaves, and as the process aborts or is first told of a failure. That sample covers no time.
A move assignment now destroys the old conveyor before it overwrites the cursors from which those counts come.

**Test.** `launcher.test_endings.LastCounts`.

**Cost.** Two more comparisons in each sample, and none between samples. The account of a process that is still in an epoch when the writer asks can lack its last moments, as before.

**Attempt to break it.** 48 Python runs with threads, forks and aborts did not crash, and four C++ runs with moves, swaps and forks counted exactly.
