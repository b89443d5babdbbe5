# Bug 322: a pause on one host made another's launcher kill its replacements

**Found by** a tester of the core.

**How it showed.** All ranks of one host crashed and were restarted, while a rank elsewhere computed for 110 s. After 100 s their launcher killed them, and the job went on without that host.

**Cause.** A launcher with only replacements or spares gave them a fixed time, though its agent knew that the job was alive. If its last member had left in good order, that time was 3 s.

**Fix.** No time runs while one of them has joined and the job has a member anywhere that answers. It starts when the last member has gone, and it still runs for one that never joins, and after a signal to end.
Spares whose host's last member had ended well were left out, which was [bug 383](383-spares-ended-early.md).

**Tests.** In `launcher.test_recovery`: `test_they_wait_for_a_regroup_however_late_it_comes`, and `test_they_are_ended_once_no_member_is_left_though_every_launcher_has_one`.
Three older tests required the bug: they had a replacement killed beside a living job. They now have one that never joins, with the same limits and assertions.

**Cost.** If the job regroups without these processes, their launcher stays until the next regroup or the job's end, as one that was started again does.

**Attempt to break it.** 300 random jobs with restarts, spares and pauses had no new hang. The changed tests of this bug and of bug 323 were judged as strict as before, and caught three planted faults.
But beside a rank that hung past the pause limit, the replacement's launcher never ended: [bug 325](325-replacement-beside-a-hung-rank.md).
