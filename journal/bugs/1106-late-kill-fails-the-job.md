# Bug 1106: a kill after the last epoch fails a finished job

**Found by** a tester of the launchers. Two of 133 jobs of `relay-kmer` under random kills had the right histogram, and exited with 137.

**Open.** `known_bugs.1106-late_kill_fails_the_job` shows it.

**Cause.** `relay run` fails for any kill that no later epoch makes up for.

**Given up.** It sees the same calls, and the same end, in both of these:

    last_epoch(); write_part(); job.leave(); killed      # finished
    last_epoch(); job.leave(); killed; write_part()      # a part of the result is missing

To count `leave()`, or the return of `run_with_recovery`, as the end would give the second an exit code of 0, which is a wrong answer in place of a needless
failure. Only a new call, by which a program says that its output is whole, would tell them apart.
