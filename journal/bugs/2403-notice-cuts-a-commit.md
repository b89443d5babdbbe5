# Bug 2403: a notice to all hosts kills the commit that it began

**Found by** a model that tested the operator's tools.

**How it showed.** SIGTERM was passed on at the end of the wait, in the middle of a commit to a slow disk.

**Cause.** Only a host with an heir was held during a commit.

**Fix.** Any commit to a directory that begins within the wait holds the notice until it has ended.

**Test.** `state.disk.Disk`.
