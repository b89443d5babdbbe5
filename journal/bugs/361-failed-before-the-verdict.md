# Bug 361: `convey_error_FAILED` came before the job had a failure

**Found by** a tester of the clients.

**How it showed.** After an error of its own in `convey_begin`, a process got `convey_error_FAILED`, but `relay_job_failure` returned 0.
So `convey_free` refused its other open conveyors, which the documents tell it to free.

**Cause.** The binding aborted the job and returned. An abort does not wait until the survivors have settled on it.

**Fix.** With `convey_opt_SURVIVE`, the call waits for that, as it does when an epoch fails.

**Test.** `c.convey.failure`, `test_after_an_error_of_its_own_a_process_finds_the_job_failed`.

**Cost.** That wait, after such an error only.

**Attempt to break it.** Twelve jobs with a local error did not hang. It found the older [bug 365](365-convey-free-frees-the-failure.md). A paused agent and a cut were not tried.
