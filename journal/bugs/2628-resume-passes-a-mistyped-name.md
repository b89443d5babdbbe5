# Bug 2628: `--resume=N` lets a job with a mistyped name start afresh

**Found by** a model that tested leads from the journal.

**How it shows.** `--resume=N` counts the phases of every name in the directory, so a job with a mistyped name starts afresh in silence.
It begins at phase 0, and exits with 0. The old files stay.

**Cause.** The demand was met by the phases of any name in the directory.

**Fix.** Some `Checkpoints` that the job has made must have been restored there before. The other names still count, since a program may make its stages one by one.

**Test.** `state.cases.EarlierJobs`, `test_but_only_for_a_job_that_has_one_of_their_names`. **Cost:** a program that makes its stages one by one, and removes the first one's folder, needs `--resume=any`.
