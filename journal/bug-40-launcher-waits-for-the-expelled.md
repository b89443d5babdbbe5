# Bug 40: `relay run` never ended after the pause limit had expelled a hung process

**Cause.** The launcher took every running child that had been a member for one that was still at work.

**Fix.** A child that has been named lost, and has not called Relay for the pause limit, no longer counts.
Once the job has ended on every host it gets 10 s to wake, then SIGTERM and SIGKILL. Until then it stays,
since it may wake and learn that it is excluded, and its node may have to vote.

**Test.** `launcher.test_endings`, `HungProcesses`: with a regroup, without one, and alone on its host.

**Cost.** The launcher wakes once a second. An excluded process that has not left the job, and works on for
longer than the pause limit, is ended like a hung one.
