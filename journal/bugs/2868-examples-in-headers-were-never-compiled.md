# Bug 2868: the example of `DisjointSets` did not compile

**Found by** a model that compiled every header's example. It called `for_each_local`, which is gone.

**Cause.** Only the manual's samples were tested, and those through a kill at most.

**Fix and test.** `docs.faults.Fragments` and `docs.faults.Programs` run each example that can recover on three hosts, through a kill, a notice and two reruns, and compare its answer with a calm run's.
A header's new example fails the test until it is added. With four points of each run, the 132 faults on the fragments gave no other answer.

**Not covered.** The manual's programs without recovery, which end at a loss, and the tutorial's, which has a kill of its own. **Cost.** About 80 s of one core in CI.
