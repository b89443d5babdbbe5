# Bug 903: a launcher that was turned away hid the job's report

**Found by** an independent check of the guards against strangers and bad input.

**How it showed.** After a `--join` with the wrong secret, `relay report` said that the folder had nothing of the last job.

**Cause.** Every launcher took away the mark of the latest run.

**Fix.** One that can only enter a running job, by `--join` or with a spent name, leaves the mark.

**What is left.** A launcher with `--rendezvous`, whose host has no record of the name and secret, may be the start of a new job,
and still takes the mark away.

**Cost.** None.

**Test.** `insight.stats_paths`.
