# Bug 2603: a notice fails a collective that follows `run_with_recovery`

**Found by** a model that tested Relay as an operator.

**How it shows.** A SIGTERM or a drain after `run_with_recovery` has returned fails the program's next collective, and so the job.
The call fails everywhere with "has notice, and hands over before it leaves". Nobody regroups, and the commits in memory are gone.

**Cause.** The agent failed the generation for a hand-over, although nobody would regroup.

**Fix.** It waits while its processes have returned from `run_with_recovery`, and have neither entered another, restored, committed nor regrouped since.

**Test.** `state.drains.LastCommit`, `test_a_notice_after_the_last_recovery_fails_nothing`. **Cost:** a program that goes on after that call with a loop of its own around `regroup()`, and without a `State`, is not drained until it has regrouped once.
