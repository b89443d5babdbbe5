# Bug 2205: a drain at a commit was sometimes told as a plain leaving

**Found by** `launcher.test_notice` on a loaded machine, in about 1 run of 40.

**How it showed.** The log said "left the job while others still needed it". By reading, that regroup also counted against `max_regroups`, so a job with none to spare would have ended.

**Cause,** by reading. Those that stay give the cause once they hear that the leaver has gone. If one sees the leaver's link close first, the generation has failed by then, and nobody gives it.

**Fix.** The ruling calls it a drain if every lost rank has called `leave()` on a host with notice.

**Test.** `AgentBesideALeaver.*`.
