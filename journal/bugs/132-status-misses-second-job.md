# Bug 132: `relay status` saw only the first job of a process that is in two

**Found by** an outside check against the promises, at commit 149963b.

**How it showed.** It said "between epochs" and "waiting for nobody" while the second job was stalled.

**Cause.** It stopped at the first card among a process's descriptors.

**Fix.** It reads every card. If `--pid` names a process that is in several jobs, it shows each in turn.

**Test.** `insight.status`, `test_shows_each_job_of_a_process_that_is_in_two`.

**Cost.** For such a process `--json` prints a line for each job. Without its `--pid`, there is now a choice to make.

**Attempt to break it.** The case was run again and showed both jobs, and the change was read. Nothing else was tried.
