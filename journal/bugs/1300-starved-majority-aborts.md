# Bug 1300: a job was aborted if most of its processes lacked memory or descriptors

**Found by** a review against the rule that Relay never chooses the loss that ends a job.

**How it showed.** On two hosts of three, all processes were refused memory. The job was aborted in 10 of 10 runs, and its commits were lost. Had they been killed, it would have gone on.

**Cause.** `judge_shortages` took a starved majority to mean that the work fits nowhere. That is a guess: the starved keep their agents' votes, and the rest may hold every copy.

**Fix.** The starved are lost unless nobody would be left. A shortage no longer says whether it is a newcomer's.

**Cost.** If the work really fits nowhere, the job may regroup before it ends, and the last survivors may be told that the state is gone. The log still says who ran out of what.

**Test.** `test_so_may_most_of_it` in `launcher.test_shortage`.
