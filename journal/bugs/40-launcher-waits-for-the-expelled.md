# Bug 40: `relay run` never ended after the pause limit had expelled a hung process

**Found by** the review of commit 149963b that made the first list of bugs.

**Cause.** The launcher took every running child that had been a member for one that was still at work.

**Fix.** A child that has been named lost, and has not called Relay for the pause limit, no longer counts.
Once the job has ended on every host it gets 10 s to wake, then SIGTERM and SIGKILL. Until then it stays,
since it may wake and learn that it is excluded, and its node may have to vote.

**Test.** `launcher.test_endings`, `HungProcesses`: with a regroup, without one, and alone on its host.

**Cost.** The launcher wakes once a second. An excluded process that has not left the job, and works on for
longer than the pause limit, is ended like a hung one.

**Attempt to break it.** Hung or stopped ranks on up to three nodes, behind a pipe, orphaned and beside
spares were all ended, and a healthy rank that worked on after the job was left alone. But a rank that hung while
another aborted or crashed was never named lost, and held the launcher. Now it counts as hung too, if it has passed the
pause limit within an epoch and another process of its launcher has given up. `HungProcesses` has a test.
On several hosts that is not enough: see bug 135.
