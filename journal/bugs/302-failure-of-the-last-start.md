# Bug 302: A rank's next program was told of the last one's failed start

**Found by** a developer, while mending bug 300.

**How it showed.** In a loop inside one step, a job failed to start. One rank's next program failed at once with the same message, and the others waited for it until the timeout.

**Cause.** It read the old invitation, which rank 0 had not yet removed or had left behind, and the old agent was still there to answer.

**Fix.** An agent whose start has failed hangs up on a rank that it has had before. That one keeps looking for a newer invitation.

**Test.** `launcher.test_loops_in_a_step`, `test_the_next_program_is_not_told_of_the_last_ones_failure`. It had come to pass without the fix,
since a rank 0 that aborts after a failed start no longer leaves its invitation. It now puts that file back.

**Cost.** A second process with one rank that comes after a failed start waits out its timeout.

**Attempt to break it.** 230 loops of 8 samples, with kills around the join under three launchers, found nothing. Delay on the network was not tried.
